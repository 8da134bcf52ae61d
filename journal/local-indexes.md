# Local secondary indexes

Applications kept their own indexes: three commits for each save, stale rows, and 117 requests to list 100 late shipments. [The manual](../docs/indexes.md) describes the result.
All figures are from four vCPUs of a Xeon VM whose load average was about 65 on 32 vCPUs.

## Row keys: by slot or by value

Every other row of a record starts with its slot, so that a move copies one range. An index with such keys needs a seek for each slot of the group.
A RocksDB micro-benchmark, with 100,000 compacted and cached rows and about 10 matches, gave these medians in three runs:

| Keys | One equality query |
| --- | --- |
| Value first, in one range for the group | 12, 10, 11 µs |
| Slot first, 41 slots (400 groups) | 63, 90, 64 µs (over those slots' share of the rows) |
| Slot first, 4,096 slots (4 groups) | 6.8, 10.7, 7.1 ms |

A sorted query would also have to merge that many cursors. So the value comes first, as in the expiry index, and a move's target derives the rows. Only the chosen layout was built into the product.

That is simple for a packed hash, whose record has its fields. A larger hash has field rows, which move apart from it. Three options were considered on paper and rejected:

- *A row for each record, keyed by slot, with its indexed values.* It moves, and both sides derive from it. But it is one more write for every record, a drop cannot delete it as one range, and it is wrong if the two groups' definitions differ.
- *The values in the record's own row.* The build would have to rewrite records without changing their versions.
- *Reading the field rows during the import.* A batch is one task, which starts again after each cache miss.

Instead the target writes one row that lists the record as deferred, and queries read such records directly. The same list, under another reason, takes records with too many or too long values, so no write is refused
and no record is silently missing. The source drops records before their field rows.

## Covering rows

The reply of `FT.SEARCH` starts with the number of all matches, so a query must evaluate each. With the other values in the row, that is one iterator step: 400,000 rows in about 130 ms on four groups.
The cost is that a change of one value rewrites every row of the record. At 1,000 updates a second the median latency did not measurably change; the top rate of inserts fell by 28 to 39% in six runs.

There are no statistics. The scans of all conditions advance in turns until one ends. A customer with 62 orders and a state with 280,000 took 1.6 ms, as long as the customer alone.
`WITHOUTCOUNT` adds the scan of the sort field, which ends at the last hit: 7.8 instead of 41 ms for 100 of 20,038 late shipments.

## Definitions

A map of names with a version for each needs tombstones for ever. One versioned catalog needs none, and a compare-and-set at the owner of slot 0 orders concurrent changes.
The router takes the latest copy of any group, not that owner's, because `force-recover` can set the owner back. The catalog in a move's batches needs no new message, and is how a new group gets it.

The gateway's survey for `DBSIZE` discards an answer that a later one overlaps, so it must keep all answers. A query names the slots that it wants from each group instead, so it can merge and drop each answer.

## The pace of the build

Write p99 in ms at 1,000 writes a second, before and during a build of 400,000 records in four groups:

| Pause after a step of 128 records | Before | During | Ratio | Duration |
| --- | --- | --- | --- | --- |
| As long as the step | 15.0, 7.9, 7.8 | 26.4, 15.6, 14.6 | 1.8, 2.0, 1.9 | 11 to 16 s |
| Three times as long (chosen) | 9.8, 7.9, 9.1 | 14.4, 11.1, 10.8 | 1.5, 1.4, 1.2 | 19 to 26 s |

The two rows were not run alternately, and with the second, `FT.INFO` also stopped counting the records of finished groups while it was polled.

## What was wrong at first

- **A new group built an index that it did not need to build.** It got the catalog with its first batch, and its paced build trailed the import, so all queries were refused after the move. A group without records now starts no build.
  The simulator missed that, because all its groups own slots from the start. `IndexMovesTest` found it.
- **A move's batch could exceed the limit on written bytes** with the index rows of small records with many tags. The exception would have ended the task halfway. A batch now defers its records beyond 6 MiB, and no transfer has that limit.
- **A long write left false hits.** It ran in a fork, saw that its hash was deferred, and so deleted only that row. Meanwhile the builder replaced the row by those of the old values. The profile `LOOKUPS` found it.
  A change now deletes both kinds of rows. `IndexRowsTest` has the case.
- `verify` looked up each expected row, which is a random read for each value of each record. It now compares two checksums from sequential passes, and no longer names the slot.
- The pause after a step had no bound, so a stall of 9 s stopped the build for 28 more. Five of 5,590 `INDEXES` seeds showed that. It is now at most 300 ms.
- The build ignored the space reserve, and a group without space refused to drop an index.
