# Value types, and group format 6

## Problem

Twenty-five files knew that a record is a string or a hash. Applications need sets, sorted sets, lists and streams, with ranks in O(log n) and
queues that do not slow down with their tombstones, and secondary indexes need the old and the new value of every change.

## Types and layouts

| Option | Result |
| --- | --- |
| The keyspace calls a registry of types to delete or move a value | A package cycle, unless the registry is injected into every reader or loaded by reflection |
| **The keyspace knows five layouts, and no type** | Chosen. Deleting, renaming, moving and backing up need nothing from a type. |

The first byte of a record is `type id << 3 | layout`; codes 1 to 4 keep their meaning. Every collection maps names to values: a member to nothing, a
member to its score, a position to an element. So the three new types reuse the rows of hashes, and with them chunks, streamed replies, slot moves and the
feed's decoder. Scores are stored as text, which lets the feed, export and `RJ.LOAD` carry elements without knowing the type.

`RJ.GET` first appended the type's name to its reply. The Java client of 4e782122 would have ignored it and returned a list as a hash, so the name is now
inside the value, where that client fails.

## Ranks

Only the chosen design was built; the others were rejected by reasoning.

| Option | Why not, or why |
| --- | --- |
| Score rows, scanned | Ranks take O(n), and the head of a queue is behind its tombstones. The gap index hides those, but a new leader starts without one. |
| A skip list with one small row for each counter | Writes little, but each level needs a scan, which the row cache cannot serve and tombstones slow. |
| List rows keyed by index | Ends are O(1), but a removal in the middle rewrites half of the list, beyond the limit on written bytes. |
| **A counted B+ tree, one row for each node** | Only lookups. It costs a path of up to 1 KiB for each level in the log. Nodes that a later transaction of the entry replaces are left out of the entry. |

A million keys of 4 bytes take at most 5 lookups (`RankTreeTest`). The node size of 1 KiB is a first guess, is no part of the format, and has not been tuned.

## Positions in a list

The feed's copy of existing records applies patches to partial values, and `import` sends batches in any order. Both need elements with stable names,
which index-based splices lack. Fixed-width labels need relabeling, which rewrites values. Binary fractions grow by one bit for each insertion next to the
same element. Sequences of integers grow logarithmically there (under 10 bytes after 50,000 insertions); only a list that is bisected a thousand times
at one point is renumbered.

## What went wrong

- `SPOP` drew new random numbers each time that it ran again after a cache miss, so it missed three times and then ran in a fork. Seeding only the start
  of its sample did not help, because the shuffle chose another row to delete. The whole sampler now has one seed for each request.
- `BYLEX` assumed equal scores, as its documentation allows. Two of Valkey's tests use rising scores, so that case has a binary search.
- The differential test found two differences that RejoinDB keeps: Valkey 9.1.0 accepts `LSET` with the index 2^63 - 1, and can return elements for a negative offset of `LIMIT`.

## The write hook

A hook for each element would cost a copy of every old value. Instead a listener gets a reader of the overlay at the savepoint before the change, so it reads only
the fields that it needs, for any type. Without a listener nothing is allocated.

## What format 6 leaves room for

| Need | Place |
| --- | --- |
| Streams | Type id 5, with ordered elements named by their ids. Groups and pending entries can be further names under the same collection id. [Both are built](streams-and-blocking.md). |
| Local indexes | A new row family that starts with the slot, listed in `SlotRows` and in the flush, and written by a listener. During a slot move a listener sees only record rows, so index rows must move as rows. |
| Blocked clients | A listener runs before the commit and may be rolled back, so it can only mark the entry; the wake-up must follow the commit. |

## Measurements

One group of three and `valkey-benchmark -c 16 -P 8` shared 8 cores with a second cluster and with running tests, so single figures vary by a factor of two.
These are thousands of requests per second, from one run of 20,000 requests each. [Ten million elements](streams-and-blocking.md#large-collections-and-old-queues) were measured later.

| Command | 50 elements | 1,000 | 1,000,000 |
| --- | --- | --- | --- |
| `SISMEMBER` | 40 | 71 | 36 |
| `SRANDMEMBER` | 59 | 25 | 30 |
| `ZRANK` | 27 | 65 | 21 |
| `LINDEX` | 38 | 67 | 67 |
| `ZINCRBY` | 17 | 13 | 6.8 |
| `RPOPLPUSH` | 13 | 15 | 13 |

Loading a million elements in commands of 20,000 took 15 s for a set, 30 s for a sorted set and 24 s for a list.

Strings and hashes, in four alternating runs against 4e782122, as the ratio of the new rate to the old. The new build has other changes too, and had run the commands above.
The noise would hide a loss of 20%, and `HGET` was slower in three runs, so it needs a quiet machine.

| Command | Ratios |
| --- | --- |
| `SET` | 1.96, 1.42, 1.06, 0.92 |
| `GET` | 1.11, 1.45, 0.81, 0.80 |
| `HSET` | 1.16, 1.14, 0.78, 1.03 |
| `HGET` | 0.83, 1.09, 0.94, 0.62 |
