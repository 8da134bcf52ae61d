# The archiver reported `current` while its only backup was dated in the future

Found by an independent test of the backup tools, with an archiver whose clock was an hour ahead.

**Symptom.** The archiver reported `current`, although `--time` selects no backup from after the time.

**Cause.** A backup's time is at least the clock of the machine that takes it. The archiver compared only log positions.

**Fix.** It reports `current` only if it continues a backup whose time the group's clock has reached. Once its own clock is corrected, it takes a new backup. The times before that are still refused.
Dating every backup by the group's clock was rejected: if a majority is behind, an earlier time would select a backup with later writes.

**Cost.** An archiver that restarts in that period does not look at earlier backups, and so can raise a false alert.

**Test.** `RestoreCompletenessTest.theArchiverIsNotCurrentWhileItsBackupIsDatedInTheFuture`.
