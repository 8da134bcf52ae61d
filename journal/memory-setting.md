# One memory setting

## Problem

A replica could take a heap of 1 GiB, as much direct memory, four memtables of 256 MiB and its block cache, whatever its container's
limit. Given more, it still cached only 256 MiB of rows. A hot group needed three environment variables.

## Where the setting lives

| Option | Verdict |
| --- | --- |
| A key in `cluster.toml` | Rejected: the heap's size is needed before the JVM starts, and machines differ while the file is shared. |
| `-XX:MaxRAMPercentage` | Rejected: without a limit, every replica would size itself for the whole machine. |
| **The launcher reads `REJOINDB_MEMORY` or the limit of its own cgroup** | Chosen. Without either it takes 4 GiB, which gives the former heap and so the former limits on clients. |

`records.block_cache_size` is accepted and ignored. The log cache stays at 32 MiB of the heap, and the JVM's cap on direct memory
at the heap's size: a lower cap would only turn a peak into an `OutOfMemoryError`. So the shares are budgets, and the kernel's limit
is the only hard one.

The row cache used to keep its direct buffers for ever. Beyond 4 MiB it now takes one region of address space, whose pages go back
to the kernel when the session ends. A reader that races with that sees zeros, and then fails the ring's validity check.

## Does it stay within the limit?

Three members in real cgroups, and the generator, on one 4-vCPU VM. One run of 35 s each; the largest anonymous memory of any
process in MiB, sampled each second. No process was killed, and no history had a violation. The three loads with larger values had
failed requests at every limit (6 to 10,283); their reasons were not kept. The block cache then had 15% instead of a twelfth.

| Load | 512 MiB | 1 GiB | 2 GiB |
| --- | --- | --- | --- |
| 1 KiB, 2 million keys, 70% writes, 4,096 in flight | 307 | 686 | 1,175 |
| 16 KiB, 40% writes, 4,096 in flight from 32 clients | 410 | 697 | 1,328 |
| 1 MiB, 256 in flight | 360 | 391 | 687 |
| 8 MiB, 48 in flight | 357 | 390 | 521 |
| Catch-up after 1.5 GiB | 373 | 547 | 933 |

With 7.5 GB of orders under 2 GiB, three leaders peaked at 1,132 to 1,138 MiB.

## malloc

One arena had been chosen because eight cost an average replica 13 MiB. The guess was that this comes from glibc's dynamic thresholds:
after one large block is freed, an arena keeps megabytes at its top. Five average groups ran side by side on a busy VM, once:

| Arenas | Fixed trim and mmap thresholds | `hugetlb=1` | Mean MiB per process |
| --- | --- | --- | --- |
| 1 | | | 90.3 |
| 8 | | | 96.9 |
| 8 | Yes | | 95.4 |
| 8 | Yes | Yes | 91.7 |
| 32 | Yes | | 91.9 |

That does not prove the guess, but the cost is a few MiB, and [the gain](full-size-group.md) is large. The launcher now sets all three.

Huge pages for the heap gave 5% more writes at 7% less CPU time each, in one run. They cost [13 MiB](jvm-options.md), so they are on only
when the memory is assigned to the replica. Not measured: a host whose memory is so fragmented that a page fault has to compact it.
