# The repair of read errors could wait without an end

**Found by** an independent test of [that repair](unreadable-file-is-never-repaired.md), which had introduced it.

**How it showed.** Both followers of a group of three had two transient `EIO`s each, on volumes without space for a second store. The group stored no write until an operator restarted them.

**Cause.** After the second error a member leaves its store closed, but keeps the files. It retried the snapshot for as long as it knew a leader, even one that could not commit.

**Fix.** `ReadErrorRepair` exits with code 4, as before the repair existed, and the next start uses all data again. It does so:

- at once if the disk is full;
- after 10 s without the transfer of a snapshot that is later than the member's log. If a majority is under repair, one of its members has every committed entry, so that one exits.

**Rejected.** Deleting the unopened store would make room, but the errors may be transient and on a majority.

**Cost.** With a persistent error and no space for a snapshot, the member exits repeatedly until it gets space or an empty volume. Errors on a majority can still stop writes for the 10 s and a restart.

**Test.** `ReadErrorRepairTest`.

**Related advice.** During such a repair, `force-recover` told the operator to start the last intact copy on an empty volume. It now advises a restart on the same volume first. `ClosedStoreAdviceTest` checks that, and failed with the former text.
