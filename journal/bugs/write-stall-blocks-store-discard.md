# A disk that filled during a write stall blocked the applier

**Found by** an independent test of disk faults.

**How it showed.** `STORE_DISCARDED` was logged, but the store stayed. SIGTERM ended with exit code 4.

**Cause.** RocksDB keeps a stalled writer waiting for as long as it tries to recover from `ENOSPC`. The discard, an installation and the shutdown all wait for that thread.

**Open.** No fix has been tried yet.

**Test.** `WriteStallTest.stalledApplyFailsOnceItsFlushFindsTheDiskFull`, expected to fail.
