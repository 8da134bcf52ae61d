# A backup waited for a group that was removed while it ran

Found by an independent test of the backup tools, with random operations on real processes.

**Symptom.** It waited for the stopped group until `--timeout` and held the directory's lock. That delayed the backup which the archiver needs after a removal.

**Cause.** It read the layout only at its start.

**Fix.** Before each retry of a group it rereads `group-changes`. If the group was removed, it starts again with the current layout, and so copies the groups that received its slots again.

**Cost.** The other groups' copies are repeated, as after an interruption. A machine whose `group-changes` is outdated still waits.

**Test.** `RestoreCompletenessTest.aBackupStartsAgainWithoutAGroupThatWasRemovedAndStopped`.
