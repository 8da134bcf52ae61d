# A leader whose disk hangs keeps leading until it appends

**Found by** independent tests of disk faults and of the operator's tools.

**How it shows.** Requests that needed uncached rows, writes included, timed out for the 45 s observed. `status --check` passed. A write of a cached key caused a handover, unless only the reads hung.

**Cause.** Only writes to the volume are timed. A request waits for its rows before it reaches the log.

**Fix.** `ReadWatchdog` counts each thread's calls into RocksDB, and the core samples the counters in its tick. One call that is pending for twice the storage timeout makes the volume stalled, so the leader hands over and `status` reports it.
Timing whole requests would mistake a long query for a hung disk, so unbounded scans over tombstones are not timed either. A periodic empty entry would reveal only a disk whose writes hang too.

**Cost.** A thread-local lookup and two stores for each read that misses the row cache, and for each scanned row. Not measured.

**Tests.** `ReadWatchdogTest`, and `SilentMemberTest.leaderWithAHungDiskHandsOverUnderReads`, which now blocks a read of the store.
