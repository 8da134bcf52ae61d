# One long partitioned field stops `restore-records`

**Found by** an independent test of backups.

**How it shows.** A hash had a field of 4,499 bytes before an index made it `PARTITIONED`. Each restore ended at that record, after 526 of 5,000, and its error named no key.

**Cause.** `LookupListener` has a limit of 4,096 bytes that the build of an index lacks. `RecordWriter`, which `import` shares, ends at the first error.

**Open.** No fix has been tried yet. `RJ.LOAD` could be exempt from the limit.

**Test.** `PartitionedIndexTest.recordThatPredatesItsIndexCanBeLoadedAgain` is expected to fail.
