# An interrupted export of the latest point is refused after a further backup

**Found by** an independent test of backups.

**How it shows.** No archive continued the latest backup. After the next backup, the repeated command said that its directory held an export with other options.

**Cause.** `RecordExport.exportPoint` infers the request from the replay limit, which is the same for a named backup.

**Fix.** The kind of request no longer matters. An unfinished export of the same selection is continued if it has the same state, and otherwise begins again.

**Cost.** A run with another `--time` replaces an unfinished export's files, instead of being refused.

**Test.** `RecordExportTest.interruptedExportOfTheLatestPointContinuesWithALaterBackup`.
