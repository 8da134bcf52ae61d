# `backup` timed out before an added group was created

**Found by** an independent test of the operator's tools.

**Symptom.** Between `add-groups --no-wait` and the creation of the new groups, `backup` and `export` failed at their timeout, and the archiver took no backup.

**Cause.** They waited for a leader of every group in `group-changes`.

**Fix.** The last addition is omitted if neither a process nor the previous backup shows a log of its groups. The backup is then like one from before `add-groups`.
Those groups may only be stopped, so it still waits for them if another copy has released slots to them, or has yet to confirm its slots after a forced recovery.

The unspent bootstrap file was rejected as evidence: the backup's machine may lack it, or have an outdated copy.

**Cost.** One round of status requests in a cluster whose last addition is not in the previous backup.

**Test.** `RestoreCompletenessTest`: `aBackupOmitsAnAddedGroupThatDoesNotExistYet`, `theArchiverTakesABackupAlthoughAnAddedGroupDoesNotExistYet`, and as a guard `aBackupWaitsForAStoppedAddedGroupThatOwnsSlots`.
