# A leader keeps its log for the last archive request, whoever sent it

**Found by** an independent test of the [fix for a stopped archiver](stopped-archiver-leaves-gap.md), on real processes.

**How it shows.** Of two archivers with different directories, one was stopped during 150 MB of writes. It then reported a gap, although the leader had not changed.
Conversely, one `backup` from a machine whose clock was 30 s behind made the leader of a cluster without an archiver keep all later entries: 333 MB instead of 73. That ends at 16 GiB, or at a change of leader.

**Cause.** `LogServer` has one position, which every successful request replaces. `ClusterBackup.correctTime` sends such a request only to learn the group's time.

**Fixed for `backup`.** Only a request with an entry's mark counts, and `backup` sends none. The same run then left 65 MB.

**Open for two archivers.** A request must name its archive, and a position must end once the log has passed it.
A position for each connection would not do: an archiver that restarts could not release that of its predecessor.

**Test.** `PointInTimeRestoreTest.aTimeIsRestoredIfAnotherArchiverKeptRunning` is expected to fail. The case of `backup` was checked only on real processes.
