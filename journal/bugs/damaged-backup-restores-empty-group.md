# `restore --time` succeeded without a group's records

**Found by** an independent test of the operator's tools, on real processes. The [fallback to an earlier backup](time-selects-damaged-backup.md) caused it.

**How it showed.** A group got its first slots between two backups that no archive connects, and a file of the second was damaged. The restore exited with 0, and that group was empty.

**Cause.** A replay tolerates a gap in the archive of a group without slots. The fallback judged that by the earlier backup.

**Fix.** The fallback needs a complete replay, and the slots that the selected point gives the group. It costs nothing.

**Test.** `MovedSlotsRestoreTest.anEarlierBackupWithoutTheSlotsDoesNotReplaceADamagedOneAcrossAGap`.
