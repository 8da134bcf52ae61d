# One long partitioned field stops `restore-records`

**Found by** an independent test of backups.

**How it shows.** A hash had a field of 4,499 bytes before an index made it `PARTITIONED`. Each restore ended at that record, after 526 of 5,000, and its error named no key.

**Cause.** `LookupListener` has a limit of 4,096 bytes that the build of an index lacks. `RecordWriter`, which `import` shares, ends at the first error.

**Fix.** `RJ.LOAD` is exempt from that limit, and so is the `RENAME` of an import's temporary key.

**Cost.** A client that sends `RJ.LOAD` itself can store a longer field.

**Open.** A request still adds at most about 14,000 tags, which bounds the leader's memory. A record with more cannot be loaded while its index exists.

**Tests.** `PartitionedIndexTest.recordThatPredatesItsIndexCanBeLoadedAgain`. `recordWithMoreTagsThanOneRequestMayAddCanBeLoadedAgain` is expected to fail.
