# The steady costs of the native executable

## Problem

An average group (150 writes/s, 625 reads/s) costs 0.8 of release 0.2.0's cores, against a target of 0.4. At the [full site](where-the-time-goes.md), a core thread waits 1.9 s for a CPU in each second that it runs.
A hot group wrote a quarter less natively than on the JVM.

**The average group's target is still missed:** it gained about 3% on an idle machine, and 7 to 11% more on a contended one. The top rate of 1 KiB writes rose by 19%.

## Method

All figures are from idle 32-vCPU AMD EPYC VMs with Linux 6.18, one per series, unless stated. Every history was checked, and no request failed.

- **Average load** is `bench` with `orders`, for 8 s. The variants ran at the same time, each as a cluster of its own on four vCPUs, and changed vCPUs between runs. They thus met the same host and disk, and differences of 2% repeat.
- **Top writes** are `bench --read-share 0 --concurrency 4096` for 5 or 6 s, with the variants in turn. *1 KiB* adds `--workload key-value --value-size 1KiB --distribution uniform --keys-per-group 100000`, on the disk. `orders` ran on tmpfs.

## Where an average group's CPU time goes

One group alone on its four vCPUs and the disk used 615 millicores, in 9,600 context switches a second.

| Threads | Millicores | Of that |
| --- | --- | --- |
| Cores | 405 | About 140 for read rounds, extrapolated from the pacing below; about 50 without any load |
| Log writers | 129 | Three quarters in the kernel; 45 remain on tmpfs |
| Appliers | 27 | |
| A client loop | 19 | Needless: see below |
| Flushes, compactions and log maintenance | 25 | |
| The witness's writer, and the rest | 10 | |

A profile on a busy Xeon VM has half of the core threads' samples in the kernel. Of the rest, a follower spends a third in Netty, and the leader a fifth. No method has 1.5%, and 2,400 methods had a sample.
A follower makes one wait, one receive and one send for a message, so no call returns `EAGAIN`. A fifth of the TCP segments are bare acknowledgements, probably because Linux sends one after two small segments in a row.

## The heap of a hot group

A log entry of a hot group is an array of 128 KiB or more. The runtime mapped each anew and unmapped it within a collection's pause. It also unmapped the old generation's free chunks, only to map them again.
A throw-away build that never unmapped anything showed the most that could be gained.

| Thousand writes/s of 1 KiB | Before | After |
| --- | --- | --- |
| Nothing is ever unmapped | 118, 125 | 149, 159 |
| **`LargeChunkPool`** alone | 124, 126, 132 | 128, 138, 146 |
| **The pool, and free chunks for the old generation's growth,** with the code layout | 126, 122, 126 | 152, 150, 143 |
| In that last series: nothing is unmapped; the JVM | | 149, 145; 167, 161, 149 |

We had expected the pool to gain it all. A trace of `mmap` then showed the leader's churn of 2 MiB chunks. The leader's anonymous memory went from 972, 829 and 950 MiB to 1,049, 1,000 and 1,018.
A process at the average load keeps no such chunk, but one more of 2 MiB for its survivors, whose own gain was not measured.

With `orders` the write executor is the limit, at 90% of a core, and the gain is within the noise: 60.1 and 61.3 thousand before, 57.7 and 65.1 after. The JVM had 74.9 in one run of an earlier series.

## The code's layout

The methods of the average load have 2.9 MB, and lay on 1,232 pages. The builder now places the methods of `hot-methods.txt` together. A method that is missing there only keeps its old position.

| Two groups on four vCPUs | Millicores per group | Of that, the core threads |
| --- | --- | --- |
| By name, as before | 632, 609, 689 | 443, 435, 475 |
| **Hot methods first** | 625, 603, 645 | 427, 423, 452 |
| The same with the default inlining limits (20, 1, 40) | 656, 663, 700 | 464, 470, 496 |
| The same with higher ones (110, 3, 200) | 629, 610, 668 | 441, 432, 467 |

The guess that less code suits cold caches was wrong. The higher limits gave `orders` 66.4, 63.5 and 68.2 thousand top writes against 60.3, 57.7 and 65.1, and 1 KiB writes nothing.
They add 20 MB to the executable and a little to the average load, and were not adopted.

## Read rounds

[Pacing](fewer-messages.md) began at a wait ratio of 2, just above the site's. Six groups on four vCPUs and tmpfs, with pacing forced on, in two runs:

| Interval | Millicores per group | Write p50 / p99, ms | Read p50 / p99, ms |
| --- | --- | --- | --- |
| None | 511, 517 | 1.87 / 5.4, 1.94 / 5.6 | 1.2 / 4.7, 1.3 / 5.0 |
| 2 ms | 486, 497 | 1.80 / 5.5, 1.85 / 5.2 | 2.0 / 5.5, 2.1 / 5.4 |
| 4 ms | 442, 448 | 1.72 / 5.0, 1.80 / 5.0 | 3.0 / 6.4, 3.0 / 6.5 |
| 8 ms | 396, 400 | 1.70 / 4.8, 1.74 / 5.1 | 4.4 / 9.7, 4.5 / 9.8 |

With four groups on the disk, 4 ms saved 14% as well, but left the write p99 unchanged. So pacing now begins at a leader's wait ratio of 1, and no earlier. Its interval follows the round trip, because 4 ms would hardly pace a
network as slow as the site's. **That part was not measured:** the VM's kernel has no `netem`. Two limits protect clients that wait for each reply: below a ratio of 2 only a group with writes is paced, and a client that reads alone is exempt after four rounds.

| Groups on four vCPUs | Millicores before | After | Write p50 / p99 before | After | Read p50 before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 5, tmpfs | 535, 537 | 529 | 1.55 / 6.8, 1.53 / 6.1 | 1.53 / 6.6 | 1.0, 1.0 | 1.0 |
| 6, tmpfs | 516, 513 | 500 | 1.76 / 7.8, 1.79 / 10.5 | 1.73 / 6.4 | 1.2, 1.2 | 1.6 |
| 7, tmpfs | 485, 487 | 432 | 2.08 / 8.4, 2.14 / 8.5 | 1.79 / 6.6 | 1.3, 1.4 | 2.9 |
| 6, disk | 532, 530 | 491 | 7.42 / 19.2, 7.23 / 17.3 | 7.01 / 16.1 | 1.6, 1.5 | 3.1 |

Each row is one run, with two clusters of the old rule and one of the new.

## The whole round on 24 groups

6c1150a0 and 8b283357 ran alternately, both native, on a VM whose host was contended in the first two rounds. They differ in more than the pacing: in everything on this page, and in [a faster start](native-restart.md).

```sh
./rejoindb bench --groups 24 --scenario rolling-restart --warm-up 5s --duration 30s
./rejoindb bench --groups 24 --warm-up 5s --duration 15s
```

| | Roll, 6c1150a0 | 8b283357 | Steady, 6c1150a0 | 8b283357 |
| --- | --- | --- | --- | --- |
| Steal time, s | 262, 264, 10 | 352, 84, 7 | 100, 17, 1 | 295, 0, 0 |
| Worst group's write p99, ms | 148, 101, 21 | 124, 47, 21 | 29, 19, 12 | 68, 11, 10 |
| Write p50, ms | 21, 22, 7.1 | 29, 10, 6.7 | 10, 5.6, 4.1 | 29, 3.3, 3.7 |
| Read p50, ms | 5.3, 5.4, 1.1 | 8.5, 2.0, 1.1 | 1.6, 1.0, 0.88 | 7.9, 0.82, 0.83 |
| Read p99, ms | 66, 48, 8.3 | 69, 22, 8.6 | 8.5, 5.9, 2.9 | 32, 2.9, 2.6 |
| Cores per group | 0.67, 0.66, 0.72 | 0.61, 0.70, 0.71 | 0.68, 0.70, 0.66 | 0.58, 0.60, 0.62 |
| Restarts | 381, 378, 443 | 394, 463, 488 | | |

Only the third round had like steal time for both. There the roll's latencies are equal with a tenth more restarts, and the steady group takes 7% fewer cores. One pair establishes neither a gain nor a loss from the pacing.

## Other options

| Option | Result | Verdict |
| --- | --- | --- |
| One large pass of replies no longer moves a connection to a bulk loop for 10 s | After any stall, such a move had cost 5 to 19 millicores per group, and 79 on the busy Xeon VM. Those figures are the loop's own time, of which a part moves to the core's thread. | Kept |
| A follower confirms a round in the acknowledgement of the entries that came with it (0ceb756b) | Always on, it saved 1 to 5%. In the last two rows above: 434, 438, 482 and 485 millicores, and a read p50 of 4.1 ms on the disk. | Removed |
| Scheduler slices of 0.1 ms for log writers and 0.5 ms for cores, so that they preempt others | 561, 584 and 580 millicores against 545, 561 and 571; write p99 11.0, 11.3 and 12.7 ms against 12.0, 11.5 and 11.6 | Rejected |
| `malloc` keeps the memory of memtables | 143 and 144 thousand top writes against 149 and 159 | Rejected |
| `lazytime`, against the third device write of a batch | On a loop device, ext4 wrote 3.0 blocks per batch without a journal, also with `lazytime`, and 2.0 with a journal | The VMs' root file system causes it |
| io_uring for the batch and its copy at once | By our reading, a write can outlive a killed process and its volume lock. It saves no device write. | Not built |
| The witness confirms reads instead of a third follower | About 30 millicores per group (computed), but 50 groups' rounds would meet on one machine | Not built |

## What stands in the way

| Target | Obstacle | Measurement |
| --- | --- | --- |
| 0.4 of 0.2.0's cores, about 270 millicores | The protocol's wake-ups. Reads need four of six voters without leases, and each write needs four syncs on threads that may block. | The [C model](async-log-writes.md) without a database or a witness needs 230 to 270. With rounds every 8 ms and on tmpfs, a group still needs about 400. |
| A lower write p99 with many groups on one disk | A batch and its copy are two device writes, since one write cannot prove its own loss. | Four groups on four vCPUs have a write p50 of 3.5 to 4.4 ms on the shared disk. Five have 1.6 on tmpfs. |
| Three times SOFAJRaft's top writes | The leader's applier is busy three quarters of the time, and stops for each collection. Its largest part is RocksDB's skip list. All five replicas share the disk. | The JVM, with a parallel collector, is only 8% faster. [Later runs](figures-one-machine.md#throughput-at-8b283357) had both runtimes level, and a wide range for SOFAJRaft. |
