# The speed of the native executable

## Problem

An average group was to cost 0.4 of 4e782122's cores, and a hot one was to be no slower than on the JVM. **Both are missed.**

At the average load, 70% of a core thread's samples were in user code, and no method had 2%. A follower makes three system calls for a message, so nothing was left to remove there.
Its first access to each object and method was what took the time, which suggested misses of the TLB: the executable has 42 MB of code. The VMs have no performance counters to confirm that.

## Changes

The second column is from a busy Xeon VM with Linux 7.3. Two groups ran side by side on the same four vCPUs, on tmpfs, so that they met the same noise.

| Change | Its own gain | Verdict |
| --- | --- | --- |
| Code and constants in huge pages (`HugeCodePages`) | The core threads and log writers of an average group, against the other group's: 0.99, 0.98 before the call, and 0.88, 0.87, 0.92 after it | Kept. It needs a kernel that collapses file pages. They are in the page cache, and so stay shared. An anonymous copy would work on more kernels, but cost each process 42 MB. |
| Heap chunks of 2 MiB, in huge pages | The same ratio: 1.00, 0.94, 0.97, 0.94. A replica has 4 MiB more. | Kept |
| Relative code pointers | 0.35 MB of relocations instead of 2.5, and 17 MiB of anonymous memory instead of 21 | Kept |
| `memmove` for copies of primitive arrays | The replaced loops were 5.6% of a hot group's samples. What the C library takes instead was not separated. | Kept |
| CRC-32 by carry-less multiplication, without JNI | zlib, JNI and pinning were 12% of the executor with `orders`. The share afterwards was taken only with 1 KiB values: 8%. | Kept |
| A large array's pages are populated at once | The kernel's share of a hot group fell from 27.8 to 25.3%, once | Kept |
| RocksDB no longer counts the applier's key comparisons | `__tls_get_addr` fell from 2.6% of the applier to 0.4%. An insertion took 0 to 15% less in eight pairs. | Kept |
| An inlining rule that ignores the paths which only throw (ef18a65d) | None: see below | Removed. It replaced a class of the builder. |
| A memtable insertion hint for each slot (0fa4001b) | Searching took 1.29 times the rest of the applier with `orders`, against about 1.15 in an earlier profile. The hints' own hash table took 10%. | Removed |

## Totals

An idle 32-vCPU AMD EPYC VM with Linux 6.18, on tmpfs, in three alternating rounds of 4 or 5 s after a warm-up. No request failed, and no history had a violation.
These builds lack the last two changes that were kept. **That kernel refuses huge pages for the code**, which `FilePmdMapped` showed only in the next series.

| Build | Cores per group, of 16 average ones | Thousand writes/s, `--concurrency 4096` | Thousand operations/s with 80% reads, `--concurrency 512` |
| --- | --- | --- | --- |
| Before | 0.58, 0.58, 0.56 | 62, 58, 64 | 214, 218, 215 |
| All changes, and the inlining rule | 0.55, 0.56, 0.52 | 65, 61, 71 | 225, 234, 232 |
| Without the heap's huge pages | 0.58, 0.54, 0.56 | 67, 64, 60 | |
| Without the inlining rule | 0.57, 0.53, 0.56 | 60, 67, 63 | |
| On the JVM | | 80, 82, 79 | |
| 4e782122 | | 72, 74, 84 | 258, 237, 261 |

The gain is about 5% at the average load and 7% for the mix. For writes alone it is within the noise. The native writes were already at four fifths of the JVM's, not at [under half](native-executable.md#the-top-rate).

A second series on such a VM compared a2d63a79 with 3f1b2bbe, which also has every other change of that period. The vCPUs waited 72 and 94 s for the host in the first round, and at most 9 s later.

| | a2d63a79 | 3f1b2bbe |
| --- | --- | --- |
| Cores per group, of 16 average ones | 0.68, 0.63, 0.63 | 0.69, 0.59, 0.59 |
| Thousand writes/s | 45, 46, 58 | 60, 63, 63 |
| Thousand operations/s with 80% reads | 141, 187, 207 | 164, 230, 226 |
| An idle follower's exec to proven, on the disk, ms | 103 to 125 | 101 to 138 |

## What is left

| Cost | What its removal needs |
| --- | --- |
| With 4,096 writes in flight, a leader pauses for 11 to 28 ms after each 128 MiB, 7% of the time at 30,000 writes/s | A larger eden, which lengthens the worst pause, or less than 16 KB of allocation per write |
| The appliers are 40% of a hot group, half of that in the memtable's search | Fewer rows for each write |
| An array from 128 KiB is mapped and unmapped by itself | A higher threshold, with which the collector would copy the chunks of large values |
| A start, traced once: launcher 13 ms, loading the executable 7, Netty's and RocksDB's libraries 29, the volume 46, the proof 25 | No single step would reach 60 ms. Only the relocations were cut. |

## Threads

An average follower had 17 threads and a leader up to 30, because each pool kept its own. `PooledExecutor` limits the concurrency of each kind of work on one shared, last-in-first-out pool.
At the average load a follower now has 13, a leader had 16, and a witness 8. A hot follower has two more for compactions, and a hot leader had 26.
Twelve are permanent: four of RocksDB, three of the runtime, two event loops, the log writer, the applier and the timer of `CompletableFuture`.
