# The archive of an earlier cluster made `restore --time` fail

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** A restored cluster was archived into the original's directory, after the original's backups were deleted. The archiver was `current`, but every time was refused for a group that only the original had added.
The same test saw that a removed group kept its last state, such as `waiting for a backup`, so an alert did not clear.

**Cause.** A restore includes each archived group that its backup lacks, and a group's archive does not name its cluster. A removed group's thread ended without a report.

**Fix.** A restore ignores such an archive if it ends before the backup started. That cannot omit records, because each slot must still have one owner. A cluster id in `archive/` was rejected, as existing archives lack it.
The archiver reports `removed`.

**Cost.** A restore reads one more segment for each added group. An alert must accept the new state.

**Tests.** `MovedSlotsRestoreTest.anAddedGroupOfAnEarlierClusterInTheDirectoryIsIgnored`, `RestoreCompletenessTest.aRunningArchiverReportsARemovedGroup`.
