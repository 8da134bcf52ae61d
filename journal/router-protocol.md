# What a gateway needs from replicas

## Problem

A gateway shares a few connections among thousands of clients, and retries their requests at other leaders and groups. It must still apply each write once,
keep each client's order without holes, and support `WATCH`. The direct protocol keeps all three in the state of one connection, which a retry loses.
The options below were compared by argument, unless a number is given.

## Order

| Option | Result |
| --- | --- |
| One request in flight for each client and slot | Correct, but a pipeline of n writes to one slot costs n commits. |
| Each write names its predecessor's token | Allows many in flight, but costs a token lookup per write. Reads break it: after a leader change, a retried read would see the later write that did commit. |
| A refusal state per stream in the replica | Every path that refuses a request, including the decoder's, would have to know the stream. |
| **One batch in flight, under one token** | Chosen. Replicas keep no order state. The token stores the replies of reads too, so a retry repeats them. |

A batch's replies must fit in a token, and its commands must not share one request's limits. So a batch runs a prefix, and the router sends the rest.
A later command with a large reply is rolled back, which needed savepoints that also undo tokens. The cost is that a request which arrives during a batch waits for one more commit.

## WATCH

A version is enough for a key that exists. A missing key can be created, read by the watcher, and deleted again.

| Option | Result |
| --- | --- |
| The leader's creation counters, as for direct connections | They are in memory, so every leader change aborts. |
| A row that `WATCH` writes and a creation deletes | Makes `WATCH` a write, and costs each creation a lookup, or each new leader a scan. |
| The last deletion of each slot | Moves with the slot, but a namespace in one slot would abort at any deletion. With 256 rows per slot, a cluster collects 4 million rows. |
| **The last deletion of each of 65,536 hashes, per group** | Chosen. A deletion writes one more row, of 14 bytes, and other writes none. The rows do not move, so the slot's epoch is part of the stamp. |

Direct connections keep the counters, because they do not abort at a flush, as in Valkey.

## Commands on all keys

A group counts its keys as a whole, so `DBSIZE` of a slot range would need a scan. Instead each answer names all slots that its group owned in the state that it read.
`FLUSHALL` cannot be repeated for a missed slot: the second flush would delete writes that were acknowledged after the first. So it names the slots that it expects, and fails otherwise.
`SCAN` cursors already started with a slot, so they only had to stop at the end of a group's range.

## Tokens by slot

A slot move scans all tokens of its group. Token rows with a slot prefix would avoid that, but the writes of one stream could then no longer share a row.
[One row each](exactly-once-tokens.md#options) cost 30 to 37% of the write throughput, against 7 to 15%. Every write of a gateway has a token, and moves are rare, so the rows are unchanged.

## The watermark

The client polled `RJ.WATERMARK` up to 250 ms after a call, or 2 s with 400 groups. [Four fixes](bugs/watermark-waits-behind-burst.md) added connections, and still left a lag.
The leader now sends the position before the first reply that may depend on it, at most once per commit and connection, in about 100 bytes.
That deleted the polling, the third connection and the priority queue.

## Connections

A client had a read and a write connection per I/O thread and group, and as many to the standby. Now one is shared until reads and writes delay each other: 16 pending calls, or 8 delayed ones in a second.
The second threshold keeps the read latency of a client with few threads. A group uses one I/O thread until 16 calls are pending there.

The first version sent calls to the second thread at once. A test with a leader at its connection limit then timed out, because that thread had no connection to fall back on.
A thread now gets a group's calls only once it is connected.
