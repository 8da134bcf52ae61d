# A restored group issued versions below those of its lost writes

Found by an independent test of the operator's tools, on real processes.

**Symptom.** Group 1 had been force-recovered twice. After a backup, slots moved from it to group 0. In the restored cluster, group 0 issued lower versions than it had after the move.

**Cause.** A restored group took the epoch after that of its own checkpoint, but a move raises the target's versions to the source's.

**Fix.** Every restored group takes the epoch after the highest one of any group, in the restored backup and all later ones. The archiver takes a backup after each forced recovery.

**Cost.** `version_epoch` in a manifest, and `highest_epoch` in `restore.json`.

**Test.** `MovedSlotsRestoreTest.aRestoredGroupStartsAboveTheEpochOfAnotherGroup`.

**Forced recoveries that no backup has seen.** A restore now skips two further epochs, which cover one rebuild or two other forced recoveries (`aRestoredGroupStartsAboveAnEpochThatNoBackupHasSeen`).
The cost is that a chain of restores reaches [2^53](rebuilds-exhaust-version-range.md) three times as soon.

An epoch from the clock does not work. Below 2^53, the clock could advance by at most about 2^22 versions a second, and one forced recovery, which must depend on no clock, skips 194 days of those.

**What remains.** No margin covers every case: the backup directory has the same bytes however often the original was force-recovered without an archiver.
`aRestoredGroupStartsAboveThreeEpochsThatNoBackupHasSeen` is expected to fail. The random offset in each range still makes equal versions improbable.

**A second reading** confirmed both arguments, for a restore that reads only the backup directory.
