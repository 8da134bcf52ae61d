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

## The regressions

All profiles are from async-profiler on AMD EPYC VMs.

### Reads

The network threads' profile had the same shape as that of 0.1.0: 41% in the row cache, nearly all of it three dependent CPU cache misses.
Much of the difference is elsewhere. In one 4 s window on 8 vCPUs, the standby's shadow had 5% of the group's samples, and C2 had 14% against 6% in 0.1.0.
That is probably because 0.1.0's synthetic warm-up compiled the followers' code earlier.

| Change | Result on 8 vCPUs |
| --- | --- |
| Prefetch 16 rows with opaque loads whose results are unused | None. The misses stayed in the lookup, so C2 apparently removes such loads. |
| The same with stored results, for whole values | Executing reads fell from 48% of the network threads to 42% |
| **The same for three cache lines of each row** | 34%, so a fifth less time per read on those threads; 6.0 against 7.1 µs for the group, under the profiler, once each |
| **Busy connections take the worker loops in turn** | The rate had two modes, 250 to 295 and 420 to 520 thousand/s, probably because two connections' ids selected one loop. Six runs since, without the profiler and with huge pages, had 780 to 950. |

On 32 vCPUs the rate then equaled that of 0.1.0: 2,199, 2,409 and 2,297 thousand/s against 2,253, 2,369 and 2,345. The CPU time was still 12 to 20% higher,
which is not fully explained. After the [bound on the young generation](fairness.md#elections-under-the-generator) the rate was 2 to 8% lower.

### Writes that miss the cache

In both builds the workers' time rose fourfold during a run, and a profile of reads had 39% of it in futex calls under RocksDB's `get`.
The new build had twice the workers on one malloc arena; it now has more arenas and larger caches. Choosing the keys of a fetch also
copied every cached value, and threw an exception for every other key. Dry runs loaded their token streams with an iterator.
These changes were measured only together, in thousands/s:

| | Now | 0.1.0 |
| --- | --- | --- |
| 8 vCPUs, tmpfs, before the changes | 26 | 32 |
| 8 vCPUs, tmpfs, 4 s | 49, 35, 39 | 40, 33, 34 |
| 8 vCPUs, disk, 15 s | 63, 56, 52 | 52, 51, 52 |
| 32 vCPUs, disk, 3 s | 29, 25, 78 | 85, 94, 93 |
| 32 vCPUs, disk, 12 s | 57, 67, 56 | 73, 61, 58 |

The fourth row looked like a larger regression. During the fifth, `vmstat` showed the disk falling from 1.3 to 2 GB/s to 0.5 for several seconds,
in five runs of six. That began after about 22 GB, which the new build wrote sooner, and so probably within the 3 s.
Overlapping a connection's fetch with its execution, the first suspect, was not built.

### A new group's first seconds

A p99 over 20 s asks whether the first backlog lasts 200 ms. Both builds stalled for about 160 ms, and 80 of those were the generator's own:
it filled its pool of values after its clock had started. The rest of the difference was real. With the synthetic warm-up gone, a first leader
interpreted its request path while C1 was saturated.

| Change | Write p99 of the first 3 s on 8 vCPUs, ms | Without it | 0.1.0 |
| --- | --- | --- | --- |
| Netty's chunks come from malloc. Filling them was 9% of the leader's first second. | 136, 62, 97 | 168, 102, 101 | 33, 73, 41 |
| An unused leader runs synthetic requests in its shadow, and the mirror is flushed every 5 ms, not for each request | 45, 68, 46 | 54, 75, 79 | 32, 38, 36 |
| Transparent huge pages | 126, 107, 109 | 136, 62, 97 | |

On an idle 32-vCPU VM, with one generator for both, the p99 of 20 s is now 5.7, 5.4 and 6.0 ms against 4.6, 5.5 and 4.9. On 8 vCPUs of a contended host it
was still 44, 33 and 39 against 26, 23 and 12: replication starts cold, and so do the worker loops.

## Allocation

A cached read allocated 18% more than in 0.1.0, which was a suspect for its higher CPU time. Allocation is now back at that of 0.1.0, but **no gain
in rate or CPU time was measurable**.

The builds ran alternately on an idle AMD EPYC VM with 8 vCPUs, on tmpfs, with the `bench` command above and 100,000 keys. Reads had 6 s of warm-up and
lasted 5 s; writes had 5 and 4 s. No request failed; the histories were not checked. Bytes are the leader's heap allocation, estimated from one sampled
profile each: the 1,056 bytes of one row, divided by their share of the samples.

| Build | Bytes per read | Thousand reads/s | CPU µs per read |
| --- | --- | --- | --- |
| 0.1.0 | 1,640 | 323, 546, 535, 311 | 4.3, 4.7, 4.7, 4.4 |
| Before (886b2f02) | 1,930 | 697, 670, 644, 578 | 4.0, 4.2, 4.2, 4.7 |
| No `ByteBuffer` around keys, record headers and tokens | 1,660 | 663, 640, 646, 679 | 4.3, 4.4, 4.4, 4.2 |
| Also, the lookup reuses the prefetched row key | 1,580 | 656, 610, 635, 684 | 4.4, 4.4, 4.5, 4.1 |

| Build | Bytes per write | Thousand writes/s | CPU µs per write |
| --- | --- | --- | --- |
| 0.1.0 | 6,500 | 66, 54, 63 | 103, 128, 110 |
| Before | 7,400 | 56, 67, 81 | 124, 102, 84 |
| After; only the first change affects writes | 6,700 | 69, 62, 72 | 100, 114, 93 |

The read regression of 32 vCPUs does not appear on 8, even before the changes. It was not measured again on 32.

The first guesses were wrong. Reservations and reply resources are 100 bytes of a read, and a reply of 1 KiB uses them. Neither ownership checks nor
statistics had a method with 1% of the leader's CPU samples. The largest costs are `writev` (16%), the copy from the row cache (7 to 9%), the prefetch's
cache misses (5 to 7%) and sending confirmations (5 to 7%).

The copies of the value remain. None of these removals was built:

| Copy | Share of allocation | What its removal needs |
| --- | --- | --- |
| Read: row cache to heap | 67% | The cache validates after copying, and a reply may wait for earlier ones. Encoding from the cache needs an output buffer at execution. Reused arrays would turn one stale reference into a wrong answer. |
| Write: the argument, the row and the log entry | 47% | Rows that are slices of another array, in every reader |
| Write: the replaced row | 16% | A lookup of only the header and length, in the cache and the overlay |
| Write: RocksDB's batch | 12% | A batch that is built without an intermediate array |
