# The cache of hot rows, and prefetching

## Problem

A RocksDB lookup costs several microseconds and may block, so it cannot run on a network thread, and the
target is over a million reads a second. A cache in front of it must never show a value that is too old, or
half a transaction.

All figures are from `RecordBenchmark` (1 KiB values) on a 32-core EPYC VM that other jobs kept at a load
average between 5 and 160. Only figures from alternating runs can be compared.

## Keeping it consistent

| Option | Result |
| --- | --- |
| Update the cache after the RocksDB write | Rejected by argument: a pipelined read could see a new row in RocksDB, then an old one in the cache. |
| Invalidate before the write, fill afterwards | Rejected by argument: a key that is hot for reads and writes would miss during every write. |
| **Versions stamped with RocksDB's sequence number, added before the write** | Chosen. Any set of lookups at one number is a snapshot, so `MGET` and `HGETALL` are served from the cache too. |

A mutation that made lookups ignore the sequence number passed the concurrent test of whole transactions:
the window is too short to hit. `RowCacheTest` now checks the rule directly.

## Where it lives

The first version was a `ConcurrentHashMap` with CLOCK eviction. It served 2.8 to 3.1 million reads a second
(Serial collector, load average 6). The wrong guess was that a cache is cheap for a generational collector.
Under writes every cached value is replaced, survives a young collection and is copied.

| Cache, with the server's G1 options | Median pause | p90 | Maximum |
| --- | --- | --- | --- |
| On the heap (load average 35) | 26 ms | 61 ms | 138 ms |
| A ring of direct buffers (load average 158) | 5.7 ms | 16 ms | 40 ms |

The second run also had smaller log entries, half the unapplied bytes and some read workloads, so the ring's
own share is not isolated. The ring copies each value that it serves and evicts first in, first out; it
served 1.8 million reads a second, on a busier machine. The pauses decided, because write p99 is the main
number. The first version is in the commit "Add the record store, the data commands and their execution".

## Prefetching for the write executor

The executor reads each record before it changes it, and a profile showed as many samples in RocksDB's `get`
as in its `write`. Workers now load the records of queued requests first. Three alternating runs with a
million keys, four times the cache; thousands of `SET`/s in four consecutive periods of 4 s:

| Run | Without | With |
| --- | --- | --- |
| 1 | 80, 75, 63, 56 | 97, 103, 109, 62 |
| 2 | 83, 90, 68, 60 | 122, 128, 125, 102 |
| 3 | 84, 68, 55, 58 | 129, 145, 111, 96 |

That is 1.6 times on average, with the files in the page cache. Afterwards the prefetch got its own threads,
and a threshold of 16 KiB of backlog, so that it cannot delay reads or wake threads when nearly idle; that
variant was not timed against this one.

## Scans from the cache

In a profile of `orders`, read workers were half of the leader's CPU time, and four fifths of that was RocksDB
iterators. Only a fifth of the reads are ranges, but a header becomes a large hash for good at its first body over
2 KiB, so `RJ.GET` opened iterators too. An iterator seeks in every memtable, level 0 file and level.

| Option | Result |
| --- | --- |
| Reuse iterators | Not built: creating and closing them was 15% of the workers' time, and seeking and stepping 74%. |
| Turn a hash back into one row when it shrinks | Not built: it does nothing for ranges. |
| Cache whole pages, and drop them at a write | Not built: the hot partitions are the ones that are written most. |
| **Cache the list of a partition's or hash's keys, as one more versioned row** | Chosen. A scan at one sequence number is that list and a lookup of each key, so it inherits the cache's consistency. |

The applier updates a cached list when a key appears or disappears. If the row is cached and existed before, it skips
the list. A list that passes 64 keys, or gets a value that the cache does not take, becomes a marker that sends scans
to RocksDB. Loading a partition costs more than one page of it, so a full cache loads one only at its second miss
within a window that is proportional to the capacity.

`orders`, 20,000 partitions, concurrency 1,024. One build with the lists on and off, side by side on the halves of an
idle 32 vCPU VM, which were swapped between the runs:

| | Without | With |
| --- | --- | --- |
| Thousand operations/s | 44, 65, 44 | 132, 135, 133 |
| CPU per operation, µs | 173, 128, 170 | 79, 77, 78 |
| Read p99, ms | 78, 49, 76 | 19, 18, 19 |

The fear was that ranges would evict the headers from an average group's 4 MiB cache. At 300 writes/s and 1,250
reads/s on 1,000 partitions (busy VM, one run side by side), the leader's read and scan workers fell from 0.21 to 0.11
cores, and the mean memory stayed at 104 MiB.

## Reads beyond the cache

With 2 million keys in the page cache, a miss cost about 40 µs on a busy VM. A quarter of that was futex calls, for
malloc's single arena and the block cache's shards. One run each, thousand reads/s:

| | One arena | `MALLOC_ARENA_MAX=8` |
| --- | --- | --- |
| `LRUCache` | 77 | 106 |
| `HyperClockCache` | 64 | 114 |

The lock-free block cache gained nothing by itself and was dropped. Arenas help here, unlike in the cached mix, but an
average group's processes grew from 96 MiB to 107 with four and 110 with eight. glibc fixes the limit at the first
thread, so it cannot be raised when a group becomes hot. It stays a setting for the operator.

Without the page cache, the limit was that a connection has one worker, and so one disk read in flight. Executing
lookups on many threads, as scans are, would let one connection hold a reply of 8 MiB per thread. The worker instead
times the first four reads of a batch, and if they took 400 µs, the prefetch threads (now 16, not 4) load the records of
the others. A prefetched record is always admitted, so cold reads evict hot rows sooner; that cost was not isolated.

7.5 million keys of 1 KiB on three members, four connections, 8 vCPUs of a busy VM with a shared disk, under
`benchmarks/evict-page-cache.py`; thousand operations/s:

| | Without | With |
| --- | --- | --- |
| Uniform reads, alternating | 3.3, 13.0, 10.2 | 10.9, 23.5, 23.4 |
| Uniform, 20% writes | 6.6 | 11.2 |
| Zipf, 20% writes | 9.5 | 14.7 |
| 150 writes/s + 625 reads/s: write and read p99, ms | 7.3 and 4.0 | 14 and 6.5 |

The last row is one run each, at different times on the busy VM. Its batches are too small to be prefetched.

## Still open

Not tried: inserting into the memtable from several threads, and blob files for 1 KiB values.
