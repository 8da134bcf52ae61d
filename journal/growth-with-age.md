# What grows with age

## Problem

In 0.1.0, `max_open_files` was unlimited, and each flush with a value of 16 KiB left a blob file. Blob collection ran only
when there was garbage, so a store of records that are never overwritten gained a file and, once it was read, a descriptor for
each flush. With `nofile=256`, reads ended one leader after another. No test ran long enough or with a low limit.

## Descriptors

One budget now divides the limit between RocksDB, clients, HTTP and peer handshakes. RocksDB keeps blob files in its table
cache, so `max_open_files` bounds both. That cache has 64 shards, each of which rounds its capacity up: a limit of 20 would
keep 64 files open, so the shard count follows the limit. Checkpoints, image transfers and log reads already opened one file at
a time. The read-only store that verifies an image opened every table, and now gets the minimum.

Under a limit of 256, the leader of a group of three had 90 descriptors when idle, and at most 169 while 900 connections arrived at
its three ports.

## Small blob files, and space after deletions

| Option | Result of reading RocksDB's source |
| --- | --- |
| A higher age cutoff | Moves only the values that a compaction happens to read; those of the oldest files are in the last level |
| Forced collection with a threshold of 0 | Never ends by itself, because some file is always the oldest. Until a poll stops it, it starts to rewrite the store again |
| Merge only the small files | The cutoff selects by age, not by size |
| **One manual compaction with a cutoff of 1** | Ends by itself, can be cancelled, and also serves for deletions |

It rewrites the store, so the tolerated count grows with the size: 32 files plus one per 2 MiB. Each small flush then costs at
most 2 MiB of rewriting. By calculation, a store of 7.5 GB that flushes every 20 s is rewritten about daily, paced like any
compaction, and the next backup is a full one. A bulk load writes larger files, and never triggers it.

`FLUSHALL` is five range tombstones, which stayed in the memtable of an idle store. Detecting them would add a pass over every
applied batch. A drop of the key count costs one read per MiB, and also covers mass deletion and expiry. It misses the deletion
of one huge hash among many keys, and a restart between a partial deletion and the next poll; ordinary compaction frees those.

A wrong guess: that RocksDB would compact again by itself once a snapshot that had kept the deleted rows was released. In a test
the blob files were still there after 120 s. The compaction now waits for such snapshots.

The log held the space too: its retention follows the store's size, but was recomputed only at a segment roll, by 1% each time.
A timer now drops that hysteresis while no segment rolls.

## The rest of the review

| Checked | Bound |
| --- | --- |
| RocksDB's `MANIFEST`, `LOG`, `OPTIONS`, empty write-ahead logs | 16 MiB, two of 1 MiB, two, deleted at open. `StoreAgingTest` restarts a store 40 times |
| Tombstones | Compaction, and RocksDB's default `ttl` of 30 days |
| Snapshots of digest markers | Were released only by a later write; now also by the poll |
| Generations in the identity | 256 |
| Ancestors, watermarks of old histories | One per `force-recover` or `restore`. They prove descent, so they stay |
| `set-aside-*` | One per corruption or forced recovery. It may be the only copy of lost writes, so only an operator deletes it |
| Peers, routes, links, dial targets, gossip states, learned addresses | Removed with the connection or the membership; four addresses per member |
| Term starts, memberships, batch offsets | Removed with the log's segments |
| Scan cursors, token streams, gaps, events | Fixed counts |
| Generations that one process has opened | Unbounded, at one id per generation that it draws without a restart. Left as it is |
| Metric labels | Rebuilt from the present state at each scrape |
