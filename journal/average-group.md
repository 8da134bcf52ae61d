# The average group: 150 writes/s and 625 reads/s

## Problem

A group at this rate used 1.8 cores against a target of 0.3. Almost nothing is batched at this rate, so
the cost is the number of thread wake-ups times the cost of one. All figures are from a shared 32-vCPU AMD
EPYC VM with one virtual disk and loopback, and every history was checked.

## Roofline

A C program that does one operation every 1.2 ms, so that its core goes idle in between:

| Operation | CPU µs | p50 / p99, ms |
| --- | --- | --- |
| Wake from a timer | 39 | |
| Wake, read and answer a loopback message | 40 to 74, in two runs | 0.17 / 0.35 round trip |
| Direct 4 KiB write and `fdatasync`, preallocated | 160 | 0.46 / 0.82 |

| Least work | Messages | Wake-ups for them | Syncs | CPU µs | Cores |
| --- | --- | --- | --- | --- | --- |
| Read | 2 + 6 | 5 | 0 | 200–370 | 0.13–0.23 |
| Write | 2 + 8 | 6 | 5 | 1,040–1,240 | 0.16–0.19 |

So the floor here is 0.28 to 0.42 cores, 0.33 ms for a read and 0.8 ms for a write.

## What happens

A warm group uses 0.72 cores and wakes 8,100 times a second, twice the 4,000 of the table. The rest are
waits for the disk and hand-offs to the log writer, the write executor and the applier. On tmpfs, `perf` has
46% of the samples in the kernel, over half of them in switching and waking threads; no Java method has 0.5%.
`strace -c` shows one `recvfrom` and one `writev` per message, and one `pwrite64` and one `fdatasync` per entry.

## Changes

Each was measured once, side by side with its predecessor, with the `orders` workload on tmpfs.

| Change | Result |
| --- | --- |
| Default JIT thresholds again ([jvm-options.md](jvm-options.md)) | 1.82 to 1.37 cores. It undoes a regression since `baseline`. |
| Followers apply 16 entries at a time, or at each review | A follower's applier went from 26 to 6 millicores, and the group from 7,350 to 6,470 wake-ups/s |
| The core's timer is postponed when a read has finished | In the same run, the leader's core went from 1,868 to 1,843 wake-ups/s: within the noise. We expected up to 250 fewer. |
| No delay factors for AOT-trained methods; no replay of the training | 1.31 and 1.27 cores against 1.37 in the second minute, for 5 and 14 MiB more. Not adopted. |

Heartbeats already skip followers that have just answered. Without load a group uses 0.07 to 0.09 cores,
which bounds the gain from reviews, gossip and the witness, so they were left alone.

## Leader leases

Commit 69b935c lets a confirmed round cover the reads of the next 200 ms; b46ae15 reverts it. It is unsafe,
since it depends on clocks and voters do not honor it. Three alternating runs of 5 s:

| | Read rounds | Lease |
| --- | --- | --- |
| Cores | 0.81, 0.92, 0.94 | 0.74, 0.70, 0.78 |
| Read p50, ms | 0.80, 0.79, 0.85 | 0.51, 0.64, 0.57 |
| Read p99, ms | 1.9, 2.2, 1.8 | 1.2, 6.4, 1.4 |
| One client's read p50, ms, one run | 0.50 | 0.24 |

## Second round

[hedging.md](hedging.md), [flush-stalls.md](flush-stalls.md) and the third round of [jvm-options.md](jvm-options.md) have
the changes that were kept, with their gains. They cut packets on slow networks, stalls, memory and the CPU time after a
start. A warm group on loopback gained little: against `baseline` its cores and p99 are within the spread of the runs.

Before that round, on an idle VM, in millicores and wake-ups/s from second 40 to 60:

| Threads | Leader | Four followers | Witness |
| --- | --- | --- | --- |
| Core | 212; 2,323 | 285; 3,143 | 10; 64 |
| Log writer | 34; 575 | 119; 2,212 | 8; 91 |
| Applier | 20; 193 | 12; 81 | |
| Write executor | 17; 185 | | |
| Compilers | 24 | 87 | 3 |

A core thread's wake-up costs 90 µs, where a bare timer wake-up in C costs 33. Of its samples, 45% are in the kernel, 17%
in Netty and about 12% in our code. No Java method has 1%, so the likely cost is cold caches.

| Candidate | Evidence | Verdict |
| --- | --- | --- |
| The core sleeps through a single apply's completion | Side by side, once: 0.52 to 0.50 cores, 7,034 to 6,984 wake-ups/s. We expected 190 fewer. | Kept; within the noise |
| One `O_DSYNC` write | In C: 121 against 128 µs of CPU, p50 0.23 against 0.24 ms, the same 3.4 context switches | Not adopted |
| Linux AIO with an eventfd, on the core's loop | In C: 70 to 77 µs of CPU, 2 switches, the same p50 | Not built. Part of the saving only moves to a kernel worker, and `io_submit` may wait for the file system on a network thread. At most 0.12 cores. |
| The log writer sends the acknowledgement | At most 600 wake-ups/s, 0.05 cores | Not built: two threads would share a socket and the follower's state |
| Writes run on the connection's loop | At most 0.03 cores | Not built: a cache miss would have to undo half a command |
| The fourth follower gets batches | [hedging.md](hedging.md) | Rejected: the p99 rose by 58% |

The three that were not built would together save at most 0.2 cores. Reaching 0.3 takes fewer messages, and
most are the three confirmations of each read. Three voters of six would intersect every election, but not every recovery,
so only leases remove them.

The round trip of the first roofline, 0.17 ms, is between two vCPUs. On the idle VM the same kind of probe took 0.04 to 0.06 ms
and 20 µs of CPU a message, probably because both ends stayed on one vCPU. The floor therefore depends on placement.

## Third round

The earlier floors were sums of probes. A [C model of the whole group](async-log-writes.md), with the same threads and messages but no database, needs
0.23 to 0.27 cores, with a write p99 of 1.2 to 1.5 ms and a read p99 of 0.5 to 0.6. A target of 0.35 cores leaves 0.1 for Java, RocksDB and the witness.

| Change | Result |
| --- | --- |
| A frame and its length share one buffer, from eight that the event loop reuses; a read of exactly one frame skips the cumulator | 0.76 and 0.85 cores to 0.67 and 0.78, beside seven other groups |
| Desugared records, a training without the client, and shorter JIT delays | About 0.05 to 0.1 cores each in such runs: [start-cost.md](start-cost.md) |
| Native AIO on the event loop | [Rejected](async-log-writes.md): it can block the loop |

Alternating with 0.1.0 on 8 vCPUs, and together with the new request path, the group went from 0.56, 0.60 and 0.57 cores to 0.59, 0.50 and 0.47.
That is less than the single gains suggested, and the first pair shows none. The p99s did not improve. The mix at top throughput had
389, 715 and 593 thousand operations/s without these changes, and 669, 712 and 531 with them, in runs of 2 s.

In a warm profile, 45% of the core threads' samples and 71% of the log writers' are now in the kernel, and no Java method has 1%.

## Where it all goes

Per second, for 775 requests, from `perf record -e raw_syscalls:sys_enter` and an allocation profile:

| Thread | Sleeps | Sends | Receives | Other system calls | Allocation, MB |
| --- | --- | --- | --- | --- | --- |
| The leader's core | 2,000 | 3,080 | 2,920 | 700 polls, 320 futex wakes | 6.4 in its process |
| Each of three followers' cores that confirm reads | 810 | 690 | 680 | 150 futex wakes | 0.9 to 1.4 |
| The fourth follower's core | 370 | 210 | 220 | 160 futex wakes | 1.0 |
| The witness's core | 50 | 30 | 30 | 20 futex wakes | 0.4 |
| Each of five log writers | 540 | | | 150 writes, 150 syncs, 140 eventfd writes, 270 futex calls | |
| All appliers | 210 | | | 430 futex calls | |
| The witness's writer | 80 | | | 100 | |

A request thus costs 10 context switches, about 27 system calls and 15 KB. The C model has as many switches. Of the cores' 4,850 sleeps, 1,875 end with a
read's confirmation, and about 700 with the log writer's hand-off; an idle group has 350. What exceeds the floor is the time per wake-up. Half of a core's is in the kernel: 23%
in `send`, 20% in `epoll_pwait2` and 5% in `recv`. Ticks have 6%, the codec 6% and the request path 7%. On this ext4 without a journal, each sync also
writes the inode, a tenth of the log writers' time.

| Change | Result |
| --- | --- |
| A connection that opened under load leaves its bulk loop after 1 s, not 10 | The measurement's connections had stayed there: 0.075 cores and 930 switches/s |
| Transparent huge pages | 0.96 against 1.27 cores, then 1.26 against 1.14, side by side on a contended host: undecided |
| A tenth of the keys, so that hardly a read needs a worker | 1.11 against 1.11 cores: reading memtables on the loop was not built |

After 20 s of warm-up, C2 still took 0.04 to 0.28 cores, more than in 0.1.0. The final series ran on contended hosts, with 8 vCPUs:

| Warm-up | Cores | 0.1.0 | Read p99, ms | 0.1.0 |
| --- | --- | --- | --- | --- |
| 20 s | 1.60, 1.60, 1.13 | 1.56, 1.33, 0.64 | 9.9, 19, 2.5 | 11, 4.7, 1.1 |
| 45 s | 1.04, 0.92, 1.02 | 0.99, 0.82, 0.96 | 4.8, 8.6, 4.8 | 3.5, 1.7, 2.8 |
| 80 s | 0.52, 1.15, 1.12 | 0.55, 1.20, 1.21 | 1.07, 21, 30 | 1.23, 11, 7.9 |

The read p99 was higher in seven pairs of nine. The generator's own lag was too, but the host may not explain all of it. An idle VM should decide.

## Still open

- A warm group's p99 is about 3 to 5 ms for writes where the floor is under 1 ms.
  [tail-latency.md](tail-latency.md) has the causes.
- Five processes that preallocate 32 MiB each raise a concurrent sync from 0.5 to 2.3 ms, for 0.15 s. Syncing every
  256 KiB halves that. Nothing was changed.
