# A repeated `export` of a live cluster had the state of the interrupted run

Found by an independent test of the backup tools, on real processes.

**Symptom.** The second run exited with 0, without the 100 writes and deletes since the first.

**Cause.** It reused the temporary backup and the finished files, whatever their age.

**Fix.** Each run deletes the finished files and takes a new, incremental backup.

**Cost.** A repeated run converts every group again.

**The same in `import`.** After an interruption and `FLUSHALL`, it skipped the lines that it had written. See [import-resumes-after-flush](import-resumes-after-flush.md).

**Test.** `RestoreCompletenessTest.aRepeatedExportHasTheWritesSinceTheFailedRun`.
