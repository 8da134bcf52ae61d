# The request path as a state machine

## Problem

One thread executed all writes, and waited for the disk itself. A slow transaction, a large read behind a write, or a pipeline of
`SETRANGE`s therefore stalled every other client for 1 to 13 s. Each write also woke that thread, and the code that decides
linearizability and exactly-once ran only on real threads, where the simulator could not reach it.

Rejected options were argued, not built, unless a number is given.

## A write that misses the cache

The executor reads RocksDB with `BLOCK_CACHE_TIER`, so a memtable, a cached block or a Bloom filter answers without I/O. In older
sources of RocksDB such a read can end with status OK although it found nothing out. `ResidentRowsTest` therefore compares every hit with a model.

| Option | Verdict |
| --- | --- |
| Fetch the row that missed | One hand-off per row, in series, because a connection's writes keep their order |
| Load it into the row cache | No guarantee of progress: tokens and large rows are never cached, and any row may be evicted first |
| **The fetch returns its rows, and the overlay keeps every change since it began** | Chosen. Beyond 8 MiB of such changes the fetch is void, and the fourth miss moves the request to a fork. |

Three versions decided what else a fetch reads:

| Version | Result |
| --- | --- |
| A dry run of the next 128 requests | It needs no knowledge of commands, but at a miss rate of a few percent it executes nearly everything twice. In a profile on a busy machine, the workers took 0.75 cores at 63,000 writes/s; the old prefetcher took 0.3 at 111,000. |
| Only of those whose first key is not cached; fetched rows enter a full cache | 0.35 and 0.16 cores in two such profiles, before the second half of the change. It gains nothing when most keys miss. |
| **After a miss at the first key, only first keys; otherwise the dry run** | Chosen; see below |

## A long request

| Option | Verdict |
| --- | --- |
| Slices, through resumable commands or continuations | Every command would be rewritten, and half a transaction would be visible in the overlay |
| A dry run, then the real one on the loop | Removes the disk waits, but not 10 s of `LCS` |
| A fork, always with its slot locked | Most slow requests change nothing. In a site of 400 groups, a slot is over 2% of a group's traffic. |
| A fork on a copy of the overlay | Saves one commit of waiting, but the loop would have to take the snapshot |
| **An optimistic fork on a plain snapshot, locked only after a conflict** | Chosen |

A fork reserves its versions when it starts, because a reply can contain one. Renumbering at the merge would have to find them in replies
and stored tokens. The price is that versions follow the log's order only within a slot.

A fork also shows which large values a small command creates. They are staged, and a second fork finds them by content.

## Which thread

A long pass on the core's loop delays heartbeats, and a hot executor needs most of a core. `OffloadingLoop` measures its own tasks, and moves
them to a thread beyond 5 ms in 50. It also moves before the merge of a fork, which can have 160,000 rows.

## Mistakes

- A connection that was throttled on arrival asked for no pass, so nothing noticed that its entries had been applied. The test that compares
  loop, fetch and fork hung on one seed of six.
- Every queue that had just got work went first, so a single write waited behind 50 new pipelines. A batch of 16 now counts as a backlog.
- An optimistic fork could merge into a locked slot, and so make the lock's holder fail. Hostile traffic found that.
- At first only a connection without any turn for a second was refused. That broke the documented limit on a write's wait.
- A standby's `shadow` thread once spun for ten minutes. By the source, a reply sink that completed a write at once re-entered the encoder, which
  released a read in flight. `OutputQueue` no longer calls back in that case. The spin was not reproduced.

Seven bugs were planted one at a time, such as a merge without its conflict check and a fetch that never becomes void. Each failed a unit test.
[simulation-findings.md](simulation-findings.md) has what those tests missed.
