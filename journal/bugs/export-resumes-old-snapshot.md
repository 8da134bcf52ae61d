# A repeated `export` of a live cluster had the state of the interrupted run

Found by an independent test of the backup tools, on real processes.

**Symptom.** The second run exited with 0, without the 100 writes and deletes since the first.

**Cause.** It reused the temporary backup and the finished files, whatever their age.

**Fix.** Each run deletes the finished files and takes a new, incremental backup.

**Cost.** A repeated run converts every group again.

**The same in `import`.** After an interruption and `FLUSHALL`, it skipped the lines that it had written. It now starts a file again if none of their keys exists
(`anInterruptedImportStartsAgainIfItsRecordsAreGone`). One missing key does not suffice, because a new start with `--overwrite` would undo clients' later writes. So a flush of only some groups can go unnoticed.

**Test.** `RestoreCompletenessTest.aRepeatedExportHasTheWritesSinceTheFailedRun`.
