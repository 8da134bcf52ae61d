# A volume whose copy a power loss interrupts can be refused

**Found by** the project's power losses on a site of 40 groups.

**How it shows.** The power failed before any process had synced a copied volume. Its member refused it, and one group waited until the volume was emptied.

**Cause.** Files of the copy were not on the disk yet. Which of them caused the refusal is not known.

**Open.** No fix has been tried yet. By the code, one readable copy of the identity suffices to set damaged data aside. Without one, nothing shows whose volume it is, and it may be the only copy of another member's writes.

**Test.** None, since the state of that volume was not reproduced.
