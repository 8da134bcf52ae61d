# The top throughput of one group

Closed loop, 4,096 outstanding requests, 100,000 uniform keys, 1 KiB values, 5 s after a warm-up of 5 to 7 s.
"Idle VM" is a fresh 32 vCPU AMD EPYC VM; each experiment had its own, so only figures within a row compare.
"Busy VM" is the same kind under other jobs' load.

## Roofline

This was written down after the first profiles, not before them.

| Per write | Floor | Measured |
| --- | --- | --- |
| Disk, five members | 5.4 KiB for the logs; 10.7 KiB with one flush | 13.3 KiB (`baseline`: 14.9 to 15.9) |
| Writes/s on one disk of 1,660 MiB/s (`dd`: 1,370 to 1,960) | 314,000 for the logs; 159,000 with one flush | 155,000 |

A member writes about 1.1 KiB to its log, 0.8 in flushes (keys repeat within a memtable), 0.3 in compaction,
and zeros while its log grows. By the code, the leader copies a value about 14 times in user space (request,
row, payload, four frames, two log buffers, two batch buffers, memtable, row cache, and the old value), and a
follower about 8 times. A write passes five hand-offs on the leader (network thread, executor, core, log
writer, core, network thread), but an entry holds up to 200 writes, so hand-offs and system calls are a small
part of the profile. The serial stage is the applier: 5 µs per write on a follower and 7 µs on the leader (busy
VM), over half of it in the memtable's skip list.

A cached read has no disk access, two copies and a shared confirmation. It costs 3 to 4 µs.

## What was tried

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| G1 pause goal 100 ms instead of 5 (busy VM, tmpfs, one run) | 83k writes/s; collector 48% of a core; leader 1,400 MiB | 104k; 7%; 906 MiB | As 40 ms, which was not timed against 100 |
| That, and a row cache that keeps its contents when it grows (idle VM) | 103k, 100k, 106k; 82 to 92 µs | 121k, 130k, 127k; 68 to 75 µs | Yes; the cache's share was not isolated |
| Eight level 0 files, and log retention that shrinks slowly (idle VM) | 108k, 120k, 109k | 98k*, 145k, 123k | Yes; not timed separately |
| Relocating current rows in the cache (idle VM, 20/80 mix) | 448k, 474k, 513k; 29, 27, 25 µs | 360k*, 552k, 486k; 24, 20, 22 µs | Yes, for its CPU; the rate is within the noise |
| Default C2 thresholds (busy VM, tmpfs, one run) | 104k | 122k | Yes; see [jvm-options.md](jvm-options.md) |
| Memtable insertion hints per slot (idle VM) | 98k*, 145k, 123k | 121k, 136k, 124k | No |
| `MALLOC_ARENA_MAX=8` (idle VM, mix) | 360k*, 552k, 486k | 345k*, 545k, 487k | No |
| `strict_bytes_per_sync` (idle VM) | 172k, 155k, 149k; p99 84 to 129 ms | 164k, 166k, 150k; p99 86 to 144 ms | No |
| Huge pages in malloc, and 8 arenas (busy VM, tmpfs, one run) | 83k | 83k | No |
| The same and huge pages for the heap, at the 100 ms goal (one run) | 104k | 122k | No: not repeated, and its idle memory was not measured |
| 8 generator threads instead of 3 (busy VM, reads, one run) | 694k | 1,691k | Yes; it changes the measurement, not the server |

\* The VM's CPUs waited for the host during that round.

**The collector.** No thread was saturated at first, even on tmpfs, because the leader was paused a quarter
of the time. The explanation that fits: a pause copies the requests in flight, so G1 cannot meet 5 ms at any
young size, stays at the minimum, and promotes everything. No collector log was taken to confirm it.

**The row cache.** Every update appends a version, so updates evicted rows although all of them fit in 40% of
the ring. Before a chunk is overwritten, its current rows now move to the newest chunk if they are at most a
third of it. That costs a tenth of the leader's applier.

**Wrong guesses.** malloc's lock was 12% of the prefetch threads' samples, but more arenas gained nothing.
Write stalls of about 100 ms occur on the disk and not on tmpfs, and fit five members flushing 50 MB at once;
bounding the writeback did not remove them.

## Still open

- `orders` is limited by reads: each range and each large hash opens a RocksDB iterator, and four threads serve scans.
- With 1 MiB values, half of the read workers' time is RocksDB's verification of blobs.
- Not tried: staggered flushes, encoding an entry once for all followers, io_uring, leader leases.
