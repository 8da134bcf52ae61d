# Small requests beside heavy traffic

The target: beside any legal traffic, small requests on another connection keep a p99 of 25 ms, and there is no election.
With the memory budget and the new request path, the seeded generator still gave 36 to 270 ms on a busy 32-core VM.
An independent review then sent 44 further kinds of large requests to real processes, with heaps of 1 GiB and 256 MiB.

## What the budgets missed

Both budgets counted rows. Every miss was a command whose cost is not in proportion to the rows that it reads.
The waits are the longest of a small request, on the busy VM, one run each.

| Input | Before | Cause | Change | After |
| --- | --- | --- | --- | --- |
| Replays of `RJ.ONCE HRANDFIELD -600000 WITHVALUES` | 256 MiB: two leaders ran out of memory. 1 GiB: an election. | 11 MB were reserved, and decoded into millions of objects. | A remembered reply has at most 200,000 elements. | An error |
| `RJ.TXN` of 21,000 `LCS IDX` | 2.1 s, an election | Computed replies were counted only at the end of the transaction. | Each command's reply is measured when it returns. | An error, 36 ms |
| One `CONFIG GET` of 131,000 patterns | 343 ms, an election | It ran on the core's loop: load was judged after a request, not before. | Bulk loops | 13 to 42 ms |
| 800 `INCRBYFLOAT 1e4900` | 435 ms | Quadratic arithmetic was not counted. | It is counted. | 18 to 61 ms |
| 12 `HRANDFIELD -600000 WITHVALUES` | 394 ms | Millions of live objects | The reply is a view of an `int[]`. | 84 ms |

A wrong guess for the last row: sharing one object among the repetitions. The wait rose to 889 ms, probably because
G1 must track every reference from a humongous array to a young object.

A limit on the arguments of local commands was rejected, since a pipeline of smaller ones costs the same. Decoding a
remembered reply lazily would need no limit, but a second decoder.

## The collector

`benchmarks/driver fairness --inputs NOTHING,GENERATOR` at 2141fdc, on an idle AMD EPYC VM with 32 vCPUs, one run each:

| GC threads, pause goal | p99 ms | Maximum ms | Leader's pauses: total s | Longest ms | Over 15 ms |
| --- | --- | --- | --- | --- | --- |
| 2, 40 ms | 64 | 322 | 3.0 | 73 | 82 |
| 8, 40 ms | 48 | 186 | 1.2 | 39 | 15 |
| 8, 10 ms | 51 | 215 | 2.0 | 32 | 20 |
| 2, 10 ms | 55 | 318 | 5.0 | 41 | 21 |
| 8, 15 ms, regions of 4 MiB | 63 | 167 | 1.7 | 33 | 21 |
| Shenandoah, 4 threads | 56 | 187 | 0.5 | 103 | 10 |

More threads help, and a lower goal only adds pauses. Any explicit `ParallelGCThreads` makes G1 use all of them even for
a heap of 32 MiB, so the option is now unset, and `HeapSizePerGCThread` gives 2 to 16.

The guess that the collector was the whole tail was wrong: Shenandoah had the same p99.

## New connections

A connection cannot change its loop while replies are pending. A burst of 200 that each send a short pipeline of large
reads therefore stayed beside the small requests. Under load, new connections now start on the bulk loops. An old, light
connection that turns to such a pipeline still runs it where it is.

## Result

At bbaa5cf on the idle VM, the generator's p99 was 28 and 24 ms for seeds 2 and 3; docs/performance.md has the table. The
64 ms above is for seed 1, so the gain of the last change was not measured by itself. With seed 1 the leader changed, and that
run kept no log. Since 2141fdc, a leader had become replaceable after 120 ms of silence, or for being slow.

Still open:

- Eight `MSET`s of 65,000 keys delay small requests by 200 to 300 ms.

## Transactions on all slots

A long transaction that writes and has a command without a key conflicts with every other write. Its locked attempt was limited to
8 MiB of work, so under any write load it never ran, though 0.1.0 ran it. The benchmark accepted that refusal, and so measured nothing.

| Option | Verdict |
| --- | --- |
| A higher limit | Some legal transaction still never runs. |
| Merge `FLUSHALL` whatever other slots have changed | It would delay nobody, but does nothing for `DBSIZE`, `KEYS` or `SCAN`. Not built. |
| **No limit** | Chosen. The group's writes wait for one execution, and are refused after a second. Reads go on. |

## Occupied forks

Three transactions that computed for minutes occupied all forks, also after their clients had gone. Cancelling on disconnection
is not enough: an orderly close looks like the half-close of a client that still reads, and a client that stays does the same harm.
So only two forks may exceed 128 MiB of work, and those stop once their connection is reset or closed by the server.
Suspending a fork instead would keep its memory, which the limit of three is there to bound.

## Paused large requests

With a heap of 256 MiB, 2,000 connections each declared a value of 8 MiB and paused. A quarter of the pool stayed free, but 1/256
of that is 64 KiB, so a `SET` of 100 KB waited for the overdraft: 9.0 s. With 1/32 for a connection's oldest request it took 12 ms
(busy VM, one run each). A request above that share still waits until the paused connections are closed.

The first guess was to reserve received bytes instead of declared ones. It was not built: clients that do send their megabytes
would then fill the last quarter, and make far smaller requests wait. The first reproduction failed, because values of
8,000,000 bytes happened to leave 2 MB of the first three quarters.

## The leader change under seed 1

It recurred in the first run on the busy VM, as a handover: "the leader is degraded: it waits 4 ms for a CPU". The longest GC pause
was 95 ms, under the standby's 120 ms. The health model counted that wait twice, and again in the round trip; its weight is now 1.
Three runs since had no leader change, and a p99 of 52 to 62 ms. The VM was less busy by then, so they do not prove the fix.

## Elections under the generator

Later, two runs of three on the idle VM ended in an election, and every run on the busy one. The standby waits 120 ms.

| Cause | Evidence | Change |
| --- | --- | --- |
| One young collection copied 194 MB | Pauses of 137 and 142 ms on the idle VM, and 227 ms with a GC log | The young generation has at most 128 MiB. The longest pauses were then 46, 42 and 57 ms. |
| The core copied an entry of megabytes into new memory for each follower | A wall-clock profile had it in that copy for over 90 ms | `FrameSlicer` sends it from the heap, 256 KiB at a time. The receiver allocates its buffer once. |

With 64 MiB, top reads on 8 vCPUs fell to 800 and 782 thousand/s, from 950 and 843 without a bound and 914 and 882 with 128 MiB.
`MaxTenuringThreshold=1` showed no gain. A batch of 32 KiB now also counts as a backlog, since a small write had waited behind the
single large writes of all connections.

Together, on the idle VM: no election, and a p99 of 54, 24 and 23 ms. Seed 3 had 31 ms before, and its maximum fell from 208 to 101.
Seed 1 ends with seconds in which most writes take 50 to 100 ms, outside any pause; they were not traced. At a load average
of over 50, the busy VM still had an election in every run.

## Mass expiry

A batch's lookups had no key, so they were fetched by dry runs of 128, one after another. With a key, one fetch serves all 512:
a million keys beside `SCAN` took 20 s instead of 29 and 36, on 8 vCPUs. With two batches unapplied they took 15 s, on another such VM. The small
requests' p99 was 15 and 10 ms before, then 13 and 16.

`RANDOMKEY` now ends its scan once it has a live key. `RJ.RANGE` and `KEYS` still pass every expired key, on a worker. A page that ended early
could be empty, which would break programs that read the latest row with `LIMIT 1 REVERSE`.

Deferring a transaction's keyless reads to a short locked phase was considered, and not built. It would not bound a transaction of many `KEYS`.
