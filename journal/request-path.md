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
| **After a miss at the first key, only first keys; otherwise the dry run** | Chosen. It does less work, but the runs were too noisy to show a gain. |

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
[simulated-request-path.md](simulated-request-path.md) has what those tests missed.

## Measurements

c4fbff9 against c5c56cf, alternately, on an idle 32-vCPU AMD EPYC VM. The new build also has the memory budget, the standby and
another record format, so no figure is this change's alone.

Another connection sent a `SET` and a `GET` every 10 ms. No run had an election.

| Input | Its slowest `SET` before, ms, one run | Its `SET` p99 now | Its slowest `SET` now |
| --- | --- | --- | --- |
| `HSET`, then `HGETALL` of a million fields | 1,725 | 8, 12, 8 | 31, 20, 13 |
| A refused `COPY` of that hash, repeated | 4,141 | 23, 16, 12 | 25, 25, 18 |
| `RJ.TXN` of 1,000 `LCS` | 10,838 | 16, 17, 14 | 29, 19, 17 |
| 100 pipelined `SETRANGE`s at 8 MiB | 7,373 | 18, 12, 12 | 33, 17, 24 |
| A million keys expire, beside `SCAN` | 27 | 11, 11, 9 | 51, 30, 10 |

During that expiry the `GET` p99 fell from 45 ms to 7, 7 and 6. The deletion is slower: after 6 s a third to a half of the keys were left, where the old
one had finished. In two of the new runs, loading ended 1 to 2 s after the expiry time.

`bench --workload key-value --distribution uniform --value-size 1KiB --preload --concurrency 4096 --warm-up 4s --duration 3s`:

| | Thousands/s before | Now | CPU µs each, before | Now |
| --- | --- | --- | --- | --- |
| Writes, 100,000 keys | 142, 178, 151 | 150, 158, 179 | 76, 59, 60 | 72, 71, 57 |
| Reads, 100,000 keys | 1,670, 2,039, 2,376 | 1,702, 1,619, 2,166 | 3.4, 3.4, 3.0 | 4.3, 4.5, 3.5 |
| Writes, 700,000 keys, mostly not cached | 94, 20, 96 | 58, 6, 62 | 110, 115, 93 | 171, 407, 128 |

With the first version of the fetch (8bda1c2, on another VM), the first row was 146, 125 and 126 against 126, 158 and 162, and the last was 80, 102 and 73
against 64, 80 and 84. A series with the second version decided nothing: its vCPUs waited up to 1,100 s for the host.

## Still open

- Writes that mostly miss the cache lost a third of their top rate. The suspect is that a connection's fetch starts only at a miss, so it never overlaps
  that connection's execution, as the old prefetcher did. The first version did not show the loss, so the forced admission to the cache is a suspect too.
- A read costs 18 to 32% more CPU time. A profile had about 7% of the network threads in memory accounting; the rest was not found.
- Hostile traffic of up to 200 connections gave small requests a p99 of 72 to 163 ms at 8bda1c2, on a busy machine. See [fairness.md](fairness.md).
