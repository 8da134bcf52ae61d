# A restored cluster refused every administration command

Found by an independent test of the backup tools, on real processes.

**Symptom.** While the archiver was down, a group was added, passed slots on and was removed. A cluster restored to a later time served, but `status` called its `group-changes` outdated.

**Cause.** A group's log named that group as the recipient of slots, and the restored layout was that of the backup, which lacks it.

**Fix.** `restore` adds such groups as removed ones. The archiver takes a backup after every removal, also of a group that its backup lacks.

**Cost.** None.

**Test.** `MovedSlotsRestoreTest.aGroupThatSlotsPassedThroughAfterTheBackupIsRestoredAsRemoved`.
