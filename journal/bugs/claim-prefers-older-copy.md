# `claim-slots` accepted an outdated copy

**Found by** an independent test of the operator's tools.

**Symptom.** A recovered group claimed slots with rows from before two moves, although an intact group held the current ones.

**Cause.** Rows that a confirmation released took the epoch of the other group's claim, and the claim never compared the ages of two copies.

**Fix.** Such rows keep the epoch in which they were owned. A claim is refused while another group has newer complete rows, and names it.

**Cost.** None.

**Test.** `SlotOwnerTest.claimWithOlderRowsNamesTheGroupWithTheNewerOnes`, and the simulator's mutant `MOVE_CLAIM_IGNORES_NEWER_ROWS`.
