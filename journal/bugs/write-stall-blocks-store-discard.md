# A disk that filled during a write stall blocked the applier

**Found by** an independent test of disk faults.

**How it showed.** `STORE_DISCARDED` was logged, but the store stayed. SIGTERM ended with exit code 4.

**Cause.** RocksDB keeps a stalled writer waiting for as long as it tries to recover from `ENOSPC`. The discard, an installation and the shutdown all wait for that thread.

**Fix.** A write never waits for a write stop inside RocksDB. It is repeated from Java, so it gets the error of the failed flush and takes the ordinary path of a full disk. Cancelling the background work before a discard would have left the stall unreported. A write stop at 60 level-0 files, with room for flushes but not for a compaction, produces no error in RocksDB and needed [its own fix](level0-write-stop-blocks-applier.md).

**Cost.** RocksDB charges a slowed write twice, so its configured rate is doubled. The effect on throughput was not measured.

**Test.** `WriteStallTest.stalledApplyFailsOnceItsFlushFindsTheDiskFull`.
