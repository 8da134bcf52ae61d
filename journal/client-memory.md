# Memory for clients

## Problem

In 0.1.0, plain reads ended one leader after another with `OutOfMemoryError`: 200 pipelined `GET`s of 8 MiB,
four `MGET`s of 200 MiB, or 1,000 unread replies. Its budget added up some buffers after they existed. It never
saw replies under construction, sent replies that a batch still referred to, the overhead of arguments, or `WATCH` sets.

## Why the tests missed it

- The simulator had no clients, replies or heap. No number of seeds could have found it.
- The audit's clients read each reply at once, and only a few of them read large values.
- The frontend's tests asserted on the budget's own counter, so what it did not count they could not see.

`HostileTrafficTest` uses the JVM as its oracle instead: a real leader with a heap of 256 MiB.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
| --- | --- | --- |
| Who gets memory | First come, first served | Ten slow readers take it all, as in 0.1.0 |
| | A fixed quota | 25 KiB at 10,000 connections, which cripples one busy connection |
| | **A share that shrinks with the free memory**, as in the shared buffers of switches | One formula, and the smallest accounts stop last |
| Holding some and waiting for more | Reserve the worst case first | A request's size is unknown until its last argument, a reply's until it is built |
| | Refuse at once | Two large requests can refuse each other forever |
| | **One overdraft per account type, and a fixed order of the types** | It adds one largest request and one largest reply to the bound |
| Large replies | Reserve them whole | A stuck reader holds 200 MiB, and everybody waits behind it |
| | Spill them to a file | Disk writes for reads, and no bound on the time of one step |
| | **Read them lazily from a snapshot** | A stuck reader holds a slice or two |
| A snapshot inside a transaction | Take it when the entry is applied | Too late for `GETDEL`, or a read between two writes |
| | Copy the overlay | Up to 8 MiB for each command |
| | **Copy the overlay's changes in the reply's key ranges** | Usually there are none |
| A reply without memory | Block the executing thread | It stalls every connection |
| | **Roll the request back, and run it again** with four times as much | Tokens and `WATCH` counters needed an undo log |

A snapshot used to hold a lease on the store, so an unread reply would have blocked a shutdown. Each slice now takes its own.

## Measurements

On 32 vCPUs that other jobs kept at a load of 20 to 60, so the latencies are not targets. Heap: 256 MiB.

| Version | Seed | Pipelines right / refused / evicted | Result |
| --- | --- | --- | --- |
| 0.1.0 | 1 | | The leader ran out of heap within 9 s |
| 0.1.0 | 2 | | It survived; one small request took 5.2 s |
| With the budget | 1 | 1,930 / 8 / 0 | None of 1,780 small requests refused; p99 270 ms |
| With the budget | 3 | 1,821 / 0 / 0 | None of 2,130; p99 91 ms |
| With the budget; pauses of 15 s, smaller abandoned bursts | 2 | 707 / 15 / 30 | None of 5,210; p99 36 ms |

Beside ten readers at 500 KB/s, 0 of 188 `SET`s of 20 KB were refused.

The cost, from `bench --workload key-value --keys-per-group 10000 --preload --concurrency 512`, alternating bd8c3d6 with its parent:
35.8, 36.8 and 31.3 us of CPU per operation against 33.6, 32.5 and 30.2, at 193, 221 and 308 thousand requests/s against 284, 250 and 261.
The machine was too busy to settle it, but a cost of 4 to 13% is possible. A profile had no lock contention, and no method of the budget among its top 25.

## Wrong guesses

- The first generator did not end 0.1.0. Its abandoning clients asked for too little and left after 0.5 s. They now ask for
  eight times as much, and stay for 2 s.
- `RJ.RANGE` ended a page by the bytes that it had reserved. Streamed rows counted more, so pages got shorter under
  pressure. The generator's check of the replies found that; a page is now sized by its records.
- Scarcity was first judged by the pool alone, so a stalled client kept an overdraft of any size until somebody waited.
- Queues keep their capacity. After one long pipeline, an idle connection would hold an estimated 50 to 90 KB outside
  the budget, so such a connection now gets new queues.

## Replies of closed connections

800 connections each pipelined three `RJ.CHANGES` before entries of 14 MB, read nothing and closed. A leader with 512 MiB ran out of heap at the next large write.
A closed connection released its reply's reservation, but its encoder still referenced the partly sent reply, and its next request, which waited for the disk,
kept the connection reachable. The first guess, a backlog of entries in front of the feed's workers, did not match the sizes in the heap. The encoder now drops the reply.

That backlog was unreserved too. One later run had 190 MiB of live heap for four seconds, which two further runs did not repeat, so its cause is not shown.
Entries are now reserved before they wait for a worker.
