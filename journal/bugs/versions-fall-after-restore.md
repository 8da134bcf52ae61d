# A restored group issued versions below those of its lost writes

Found by an independent test of the operator's tools, on real processes.

**Symptom.** Group 1 had been force-recovered twice. After a backup, slots moved from it to group 0. In the restored cluster, group 0 issued lower versions than it had after the move.

**Cause.** A restored group took the epoch after that of its own checkpoint, but a move raises the target's versions to the source's.

**Fix.** Every restored group takes the epoch after the highest one of any group, in the restored backup and all later ones. The archiver takes a backup after each forced recovery.

**Cost.** `version_epoch` in a manifest, and `highest_epoch` in `restore.json`. A forced recovery that no backup in the directory has seen remains unknown, like any history that started elsewhere.

**Test.** `MovedSlotsRestoreTest.aRestoredGroupStartsAboveTheEpochOfAnotherGroup`.

**Open.** `MovedSlotsRestoreTest.aRestoredGroupStartsAboveAnEpochThatNoBackupHasSeen` is expected to fail, and shows what remains.
