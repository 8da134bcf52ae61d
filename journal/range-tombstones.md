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

## Limits

The index is lost at a failover, so the first page on a new leader pays for the tombstones that compaction
has not removed. Rows written at random places among tombstones keep cutting the gaps.
