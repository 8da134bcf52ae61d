# A full disk at the leader stopped its group for 10 s

**Found by** an independent test of disk faults.

**How it showed.** The log went on in recycled segments while the store could not flush. The leader answered nothing for 10 s before it handed over.

**Cause.** The core could not tell an apply that waits for space from one that waits for a compaction, which gets five storage timeouts.

**Fix.** The storage port reports an apply that waits for space, and that apply gets one storage timeout, like a write to the log.

**Cost.** The group still waits for that timeout, 2 s by default.

**Test.** `SlowStoreTest.leaderWhoseStoreWaitsForSpaceHandsOverAfterTheStorageTimeout`.
