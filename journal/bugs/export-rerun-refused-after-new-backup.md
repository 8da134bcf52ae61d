# An interrupted export of the latest point is refused after a further backup

**Found by** an independent test of backups.

**How it shows.** No archive continued the latest backup. After the next backup, the repeated command said that its directory held an export with other options.

**Cause.** `RecordExport.exportPoint` infers the request from the replay limit, which is the same for a named backup.

**Open.** No fix has been tried yet. The command could pass the requested kind of point.

**Test.** `RecordExportTest.interruptedExportOfTheLatestPointContinuesWithALaterBackup` is expected to fail.
