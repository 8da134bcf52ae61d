# A truncated `MANIFEST` made a start delete table files

**Found by** an independent review of the start, and reproduced in a test.

**How it showed.** The volume was set aside as it should be, but without the table and blob files of its last flush, whose entries the log no longer held.

**Cause.** RocksDB takes a truncated manifest for a crash during a flush, and deletes the files that it does not name. The store's position was compared with the log only afterwards.

**Fix.** If a read-only open finds such files, the position is compared with the log's start first.

**Cost.** After a crash during a flush or a compaction, the store opens after the scan of the log instead of during it.

**Test.** `DamagedStoreTest.filesThatATruncatedManifestOmitsAreSetAside`.
