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

## A larger memtable

The roofline above blamed the disk, so the next step was to write less. At 256 MiB, a memtable merges 2.6 updates of each
key of this workload instead of 1.3, and level 0 is compacted less often. The 20/80 mix, alternating on an idle VM:

| | 64 MiB, eight level 0 files | 256 MiB, four |
| --- | --- | --- |
| Thousand operations/s | 614, 619, 642 | 684, 693, 675 |
| Write p99, ms | 119, 120, 126 | 55, 47, 61 |
| Longest write stall, ms | 128, 101, 96 | 34, 22, 42 |
| Disk writes of the whole run per operation, kB | 2.9, 2.9, 2.8 | 2.5, 2.4, 2.5 |
| Mean memory per process, MiB | 340, 327, 336 | 511, 516, 508 |

**The wrong guess:** writes alone did not get faster (162k to 159k, and 122k to 120k a few minutes later), though each wrote
15% less. So the disk caused the stalls, but the leader's applier sets the rate. In a profile on the busy VM, 58% of it is
the skip list's search for the insertion point, and 13% the lookup in the row cache. Both wait for memory: a node holds its
value, so each step touches another page. The price of the larger memtable is memory, and four times the replay after a
crash, so only a store at 64 MiB/s or more gets it.

On top of it, one run each on an idle VM:

| | Thousand writes/s | Mix, thousand operations/s | Kept |
| --- | --- | --- | --- |
| 256 MiB alone | 159 | 658 | |
| Huge pages for malloc and the heap | 171 | 709 | As a setting for the operator; an average group's memory with it was not measured |
| Direct I/O for flushes and compactions | 158 | 638 | No |
| Flushes and compactions limited to 150 MiB/s | | 669 | No |

With 1.5 million keys, one run with the larger memtable, eight arenas and `HyperClockCache` together reached 34k operations/s,
against 94k without them. Both had write stalls of 0.4 to 0.6 s, and measured only the seconds after the preload, when five
members compact on one disk. The cause of the difference was not isolated.

## SOFAJRaft's settings

Our driver reached 58k writes/s where an earlier one had recorded 103k. On the same kind of idle VM as our runs, **that earlier
driver reached 56k** at 104 µs, and ours 59k with the same batch size and concurrency. So the 103k belongs to another machine
or day, and only figures from one run compare. One run each:

| Settings, cumulative | Concurrency | `applyBatch` | Thousand writes/s | CPU per write, µs |
| --- | --- | --- | --- | --- |
| 3 GiB heap, parallel collector | 4,096 | 32 | 57 | 145 |
| | 512 | 32 | 71 | 120 |
| Four collector threads; direct buffers for Netty | 2,048 | 32 | 73 | 99 |
| No compression, compaction or statistics in its log; a larger append buffer | 2,048 | 32 | 70 | 103 |
| | 4,096 | 256 | 73 | 97 |
| A pre-touched heap on huge pages, 2 GiB of it young | 2,048 | 256 | **79** | 100 |
| The same on another VM | 2,048 | 32 | 59 | 132 |
| | 1,024 | 256 | 71 | 112 |

The comparison uses the best row.

## Still open

- The applier is one thread. Not tried: inserting from several threads, or writing table files without a skip list.
- Several groups on one machine share its cores with their JVMs' compilers; see [the figures](figures-one-machine.md#throughput).
- Not tried: encoding an entry once for all followers, and io_uring.
