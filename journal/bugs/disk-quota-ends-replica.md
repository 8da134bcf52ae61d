# A disk quota ends a replica with code 4

**Found by** a test with a library that injects `EDQUOT`.

**How it showed.** A flush at the quota ends the process. Its next start waits for space, and no data is lost.

**Cause.** RocksDB has no status code for `EDQUOT` and does not resume after it. The store would have to be reopened and its log replayed within the process.

**Open.** No fix has been tried yet.

**Test.** `SpaceShortageTest.storeAtADiskQuotaWaitsForSpace`, expected to fail.
