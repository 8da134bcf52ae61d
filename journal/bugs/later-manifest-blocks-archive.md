# A damaged manifest blocked earlier times, and ended the archiver

Found by an independent test of the backup tools, on real processes.

**Symptom.** With the latest manifest truncated, `export --time` for an earlier time and `archive` both exited with 1.

**Cause.** Only `backup` handled the error.

**Fix.** `--time` goes on to an earlier backup, whose replay has the same result. The archiver takes a backup. Without `--time`, a restore still fails, because an earlier backup
is not the latest. The check of the cluster id uses the latest intact manifest.

**Cost.** None.

**Tests.** `ArchiveReplayTest.aDamagedManifestIsSkippedForATimeButNotForTheLatestBackup`, `RestoreCompletenessTest.theArchiverTakesABackupAfterARemovalAndAfterADamagedManifest`.
