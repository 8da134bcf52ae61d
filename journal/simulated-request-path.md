# The request path in the simulator

## Problem

The simulator proved the consensus core, with a hash chain in place of the database. The code that decides
linearizability, exactly-once and pipeline order ran only on real threads, where a failure cannot be replayed.

## How much of the server to run

| Option | For | Against |
| --- | --- | --- |
| Drive `RequestRouter` from a simulated connection, with `MULTI` moved out of the frontend | No Netty | The simulator would need its own copy of the reply queue, the end of a refusal and the request reservations |
| **Run the whole `Frontend` on a simulated `EventLoop` and `Channel`** | Real bytes in and out. The frontend only had to read its time from the event loop. | Netty catches every `Throwable`, so failures are rethrown from a later event |

Findings 5 and 8 below are in code that the first option would have left out. The row cache needed no change: its two
callers, `readThrough` and `CachedScans`, were separated from RocksDB.

A task is atomic in the simulator, which would hide every race with the apply thread. So the store calls a hook before each
read, which may apply pending entries, and a worker's result arrives some time after it has run.

## How to check a history

A search for a linearization was rejected without being built. Pipelines of 40 blind writes on six connections, and writes whose
outcome stays unknown, give it an exponential tail, and among 10 million seeds some would stay undecided.

Instead the write executor reports the order of its writes (`ExecutionListener`). The model runs the committed ones in that order,
and a read must match one of the states between its sending and its reply. That is linear, and fails at the first wrong reply.
A wrong report cannot hide a wrong reply, since any order that explains all replies is a linearization.

- A write is identified by its first command. Clients vary the letter case of its name to keep those distinct, which also works through forwarding.
- Versions and relative expiry times are variables that the first reply binds. The first version bound them at the earliest state that
  matched, and raised false alarms: an unbound version matches any number. Now only a reply with one possible binding binds.
- A fork that changes nothing is a read of an earlier snapshot. The model would apply it at its place in the entry, so the report marks it.

## Cost

On a shared AMD EPYC VM under other load, from CPU time, with the JIT's included. One run each.

| Version | Seeds run | Seeds per core-minute | Requests per seed |
| --- | --- | --- | --- |
| Hash chain | 6,000 | 1,900 | |
| Request path, first load | 20,000 | 1,800 | 145 |
| Heavier load | 12,000 | 1,150 | 280 |
| Three profiles, with forwarding (chosen) | 20,000 | 1,100 | |

Neither the first nor the heavier load found a defect in those runs. Under the full fault mix a group is often down, and few
sessions end with requests in flight. 500,000 seeds of the first load had 12 failures. `LEADER_CHANGES`, a group of three with
only the faults that end or stall a session, had 8 in 16,000, from the same three causes.

The 35 mutants share one class loader, and a system property selects one. A loader for each, as for the core's mutants, spends most
of its time in the compiler and the JIT. Most are found in 1 of 20 seeds or more often; staged chunks that outlive their leader take
about 100. A migration that skips hashes was found in 1 of 400 seeds, too few for a quick test, and another migration mutant replaced it.

## Findings

| | Found by | Defect | Fix |
| --- | --- | --- | --- |
| 1 | Seeds | At the end of a session, a confirmed read ran ahead of an earlier, rejected read of its connection. That one was retried and saw a later state. | A request that is given back defers all later ones. |
| 2 | Seeds | A long write never finished while memory was short. Its first fork shrank the reservation and so gave up the overdraft; the second, after staging, lacked memory again. Each round wrote the chunks to the log. | Memory granted for a retry is kept until the request completes. |
| 3 | Seeds | A token was forgotten early. Each rise of the reached time counted as age, also after a dip, and a jump of the monotonic clock then used that credit. | Age is the reached time minus the *current* time at the generation's start. |
| 4 | Seeds, 3 of 22,000 | A leader served by its own clock, half a year ahead. The rejection of an append from its earlier term had no clock sample, which marks a follower of 0.1.0, so no other clock was needed. | Such a response has a sample that answers no probe. |
| 5 | Seeds, 2 of 22,000 | A connection moved to another event loop in the middle of a redirected pipeline, and its new router executed the rest. | It stays while it redirects. |
| 6 | Seeds, 2 of 22,000 | A fork was merged after its client had got `UNKNOWNOUTCOME` at shutdown. | The merge checks for a refusal. |
| 7 | Seeds, 1 of 22,000 | A fork that ran while the logged clock was ahead was merged after the correction, and deleted a key early. | That is a conflict. |
| 8 | Reading | An `EXEC` that was refused for lack of memory left the connection in `MULTI`, so later commands got `QUEUED`. | The transaction's memory is dropped first, so that `EXEC` always fits. |
| 9 | Reading | After a rollback and a new token generation, an empty run could overwrite a run with results. | A run's generation is noted when it is written. |
| 10 | Reading | `force-recover` can commit a deposed leader's entries, whose versions its successor had given to other values. | Each term skips 2<sup>24</sup> versions. |
| 11 | Seeds, 2 of 50,000 | A fetch's dry run gave a new value the id of one that was stored after the fetch began, and ended the leader with a missing chunk. | Its ids start above those of its snapshot. |
| 12 | Seeds, 1 of 50,000 | A fork that only read applied a clock from before a correction to a snapshot from after it, and hid a live key. | It uses the snapshot's clock. |

The fix of 3 has a cost: while a member is down and another's clock is ahead, tokens stay longer. Starting from the highest
reached time would avoid that, but lets the leader's two clocks shorten the window.

Finding 10 was not reproduced by 4,000 seeds with frequent forced recoveries. Its gap covers the uncommitted entries of one leader, except for the
reserved versions of a fork of megabytes that has had several conflicts. 2<sup>28</sup> would cover those, but half an epoch would then last only 131,000 terms.

One wrong alarm came from the simulator itself: `MemoryRowStore` changed the format row without telling the row cache, so forks wrote
chunks in format 1. RocksDB has that row in every batch.

## Not covered

Stores are too small for the pool of long reads. No seed has a majority of wrong clocks, so the logged clock goes back
only after small jumps. `SCAN`, `HSCAN`, the random and the floating-point commands are not in the model. A leak within a connection's
allowance is not seen.
