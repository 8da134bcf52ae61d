# Ranges behind deleted rows

## Problem

An outbox is appended at one end and deleted at the other, and `RJ.RANGE` reads its head. RocksDB steps over
every tombstone until a compaction removes it. `RecordBenchmark outbox` consumes a million rows, 20 at a time,
and times a page of 10 after each step, including two thread hand-offs. The machine was a shared 32-core
EPYC VM.

## Options

| Option | Page p50 at each 200,000 deletions | Load average |
| --- | --- | --- |
| RocksDB's `min_tombstones_for_range_conversion=128` | 3.2, 3.5, 4.8, 5.7, 4.3 ms | 6 |
| **An index of gaps in memory** | 0.35, 0.34, 0.21, 0.14, 0.17 ms | 35 |
| The same, second run, stopped after a minute | 0.59, 0.49, 0.59 ms | 25 to 85 |

The first guess was that RocksDB's option, which turns a run of tombstones into a range tombstone, would do
it in one line. It did not. The likely reason, not confirmed, is that a range tombstone lets a scan skip
older levels only, and these tombstones are in the same memtable. The option was removed.

A head pointer in each partition was rejected without a trial: it costs a replicated row for each write and
helps only scans from the very start.

`GapIndex` remembers ranges that a scan found empty, once it had to pass 128 tombstones. The apply thread cuts
a gap before it writes a row into it. Two things shaped it:

- A gap is valid only from the snapshot in which it was measured. Had a longer gap replaced the shorter one,
  every reader with a slightly older snapshot would have walked the whole run. The newest piece therefore
  stays apart, and is merged when the next one arrives.
- A write into a gap keeps only the part that scans reach first. Keeping both parts would leave one tiny gap
  for each row appended to an empty queue.

## Removing the tombstones

The index is lost at a failover, and an insert before a gap cuts it. A group of five processes deleted 200,000 of
400,000 rows, and one `RJ.RANGE LIMIT 2` across them was timed. Three runs each, in ms, at a load average of 30 to 70:

| Build | At once | 4 s later, after an insert before them | On the next leader |
| --- | --- | --- | --- |
| 0.1.0 | 69, 89, 49 | 55, 73, 58 | 23, 97, 145 |
| RocksDB's deletion collector (89ec8d7) | 41, 20, 34 | 8, 4, 2 | 17, 3, 3 |
| `TombstoneCompactor`, memtable left for the next poll | 27, 60, 18 | 24, 2, 14 | 3, 12, 28 |
| **`TombstoneCompactor`** | 27, 39, 45 | 3, 2, 1 | 2, 3, 4 |

The collector is one option, and was committed before its cost was measured. That was a mistake. A busy outbox puts
a run of tombstones into every flushed file, and the collector then rewrites the base level after each flush. For
a million 1 KiB orders with one outbox row each, on plain RocksDB, compactions wrote 10.9 GB instead of 2.4.

`TombstoneCompactor` picks such files itself, and pays from a token bucket. On that workload the whole store wrote
3.5 GB with it and 3.8 GB without (one run each). It also fixed a second fault: the collector moves a file that
overlaps nothing to the last level with its tombstones. Releasing a snapshot, tried as a remedy, works only after a
further write.

## Range deletions

RocksDB splits overlapping range deletions into fragments, each with a list of sequence numbers. A `MULTI` that
deleted 3,000 large hashes and repeated `FLUSHALL` 20,000 times made the product of the two. Now no change that
precedes a deletion of its family in the same entry is applied, and the overlay keeps one deletion for each family
instead of a list. The read after that `EXEC` took 7 ms instead of 8,689, and the largest process 229 MiB instead of 1,475.

Across entries, RocksDB starts a new memtable after 256 range deletions, but only between writes. A write therefore
combines at most 64 entries. That limit was not measured by itself.

## Expired keys

With a million expired keys, `SCAN COUNT 10` read the metadata row for each and found no live key to end the page.
Reading that row once brought it to 0.7 s. Ending a page after 1,000 expired keys brought it below 0.05 s.

## Limits

A range in the first seconds after a mass deletion still pays, as does one over tombstones that are under a quarter
of their file, or that wait for the budget. `RJ.RANGE`, `KEYS` and `RANDOMKEY` still pass every expired key in their
way, on a worker: an empty page would look like an empty queue to a client that reads only the head.
