# A stopped archiver left a gap although the disks had room

**Found by** a comparison of the manual with its [promises](../promise-conflicts.md).

**How it showed.** The archiver was down while a group wrote more than its retention, by default 32 MiB to 1 GiB. No time of that period could be restored.

**Cause.** Compaction knew nothing of the archiver.

**Fix.** A leader keeps the entries after the archiver's last request, as it does for a peer that catches up: up to 16 GiB, and never more than it leaves free.

**Cost.** That space, also after an archiver has been removed for good, until the leader changes.

**What remains.** The position is not replicated, so a change of leader ends it: a former leader cannot tell a stopped archiver from one that has moved on. Logging the position would cover that, for a new kind of entry and the same space on every member. No bound covers an archiver that stays down.

**Tests.** `PointInTimeRestoreTest.aTimeIsRestoredAfterWritesBeyondTheRetentionWithoutAnArchiver`. `aTimeIsRestoredIfTheLeaderAlsoRestartsWithoutAnArchiver` is expected to fail.
