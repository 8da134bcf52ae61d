# One group with 7.5 GB of orders

## Problem

All throughput figures came from seconds on cached keys. With 1.6 million partitions and Zipf keys (exponent 0.8), 0.1.0 served
36,000 operations/s on 32 vCPUs instead of 133,000.

All machines here are AMD EPYC VMs on shared hosts. They were noisy: equal runs differed by up to a factor of 3.7.

## Roofline

It was computed after the first profile. The real row cache was driven with the workload's keys and sizes, without a store:

| Row cache | Lookups of existing rows per operation | Of absent rows | Scans |
| --- | --- | --- | --- |
| 256 MiB, as in 0.1.0 | 0.57 | 0.09 | 0.14 |
| 656 MiB, its share of 2 GiB | 0.45 | 0.08 | 0.13 |
| The same, and rows that were read survive a wrap-around | 0.40 | 0.08 | 0.11 |
| That, with an admission window 32 times as long (not kept) | 0.38 | 0.08 | 0.11 |
| 5,000 MiB, after 3 and 6 million operations | 0.22, 0.11 | 0.07 | 0.08, 0.06 |

**The wrong guess** was that a larger cache would be the main gain. This distribution is too flat, so the cost of a miss decides.
RocksDB alone, on the loaded files and 4 vCPUs, in µs of CPU time:

| | Lookup | Scan of a partition |
| --- | --- | --- |
| In the page cache, 5 to 7 sorted runs | 25 to 36 | 86 to 105 |
| The same with 4 runs and a block cache of 1.5 GiB, on another VM | 22 to 23 | 61 to 64 |
| From the disk | 83 to 124 | 247 to 374 |
| From the disk, with `O_DIRECT` (not kept) | 93 to 155 | 330 to 538 |

The disk served 78,000 random reads/s to 32 threads, at 22 µs of CPU time each, and the loaded leader asks for 18,000. So the leader's
CPU is the limit. At the third row's rates, misses alone cost about 20 µs per operation in the page cache, and 70 µs under the limit. On 8 vCPUs that allows
400,000 and 115,000 operations/s. The [measured rates](figures-one-machine.md#a-group-at-full-size) are a seventh and a third of that. On those
machines 1,000 cached partitions reached only 46,000 to 68,000 in their first 15 s, and the leader was a third idle with the large data set: a
connection waits for each batch of misses before its next.

## What each change gains

In the first profile, half of the read workers' time went to the lock of malloc's single arena. Three members on 32 vCPUs, in the page
cache, with one change undone at a time. One run of 12 s each on the same volumes, unchecked:

| Build | Thousand operations/s |
| --- | --- |
| All changes | 144, 42, 158 |
| One arena instead of 32 | 21 |
| A row cache of 256 MiB instead of 1,360 | 127 |
| No second chance for rows that were read | 131 |
| The former levels: a memtable of 1 s, four files in level 0, a factor of 10 | 120 |
| A block cache of 32 MiB instead of 408 | 155 |
| `REJOINDB_MEMORY=16GiB` | 131 |
| 32 read workers instead of 16 (not kept) | 51 |

The VM's CPUs waited 1,055 s for the host during the last nine runs, which is the likely but unproven cause of the 42 and the 51; a profiler also ran
during the 42. Only the arenas' gain is clearly beyond that noise. The runs are too short to fill a larger cache. The block cache's share was
then cut to a twelfth, about twice what the indexes and filters need under 2 GiB.

`HyperClockCache`, and filling the block cache on only one read in 16, were both within 10% in the test of RocksDB alone, and were dropped. Prefix filters
would spare scans the upper levels, but a partition's prefix has no fixed length, which the Java API requires. Prefetching the index sets
before the row cache is locked was not timed by itself.

## Loading

Loading in random order took 211 and 224 s, so the generator now writes seven eighths by slot. That took 170 s, far more than
hoped: every flush also holds metadata, tokens and hash fields, so it overlaps the whole base level anyway. A member writes about 37 GB.
The store has 5.9 GB, because the values of one transaction share a prefix, which LZ4 finds.

During those loads, five of six groups had unplanned leader changes, 16 in four minutes. Some were for a "degraded" round trip of 5 to 12 ms, and the cause of the others
is unknown. Collections that were logged afterwards took at most 47 ms. The periodic trim of malloc's arenas took up to 174 ms, but at other times.

## Sustained writes of 1 KiB

A member writes 1.65 KB to its disk for each write, so five members on one disk of 1.66 GB/s are limited to 200,000 writes/s. Three times SOFAJRaft
is beyond that. At 177,000, the leader's applier is busy 88% of the time, its write executor 79% and its core thread 66%. The five appliers
take 36% of all CPU time. In the final runs of 60 s, nothing below made the rate or the CPU time differ from 0.1.0's, and the leader
took 0.7 GiB more, probably because its row cache may now grow further.

| Option | Result |
| --- | --- |
| Sort each batch before inserting it | No gain. One thread alone takes 2.9 µs per row unsorted, 3.1 sorted in batches of 250, and 2.9 in batches of 2,000. |
| The same in batches of 16,000, on followers | 2.1 µs. Not built: a successor would first have to apply 16 MB. |
| A memtable of 64 or 32 MiB instead of 256 | 1.9 and 1.6 µs, but [more disk writes](hot-group.md#a-larger-memtable) |
| Memtables in huge pages (kept) | 177,000 against 171,000 writes/s, in one run of 20 s |
| The heap too (kept [with a limit](memory-setting.md)) | 187,000 |
| Insert one batch from several threads | Not built. RocksDB may switch memtables between the parts, so a checkpoint could hold half a transaction. The executor would be the limit 11% later. |
| Blob files for 1 KiB values, universal compaction | Not tried. Compaction is a seventh of a follower's CPU time here. |
