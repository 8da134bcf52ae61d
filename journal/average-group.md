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

## Still open

- Four of about twenty short runs had a write stall of 100 to 195 ms. The three whose times we compared
  coincided with a memtable flush, but other flushes caused none. The cause was not found.
- The first suspect was preallocation. Five processes that fill 32 MiB each raise a concurrent sync only
  from 0.5 to 2.3 ms, for 0.15 s. Syncing every 256 KiB halves that. Nothing was changed.
- `RJ.GET` of a hash that has ever exceeded 2 KiB needs a cursor, and so a worker thread. That is the likely
  reason why over half of the `orders` workload's `RJ.GET`s go to a worker, for 0.08 cores.
