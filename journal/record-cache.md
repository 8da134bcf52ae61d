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

## Still open

The target of 200,000 writes a second is not reached. Not tried: inserting into the memtable from several
threads, and blob files for 1 KiB values.
