# Streams and blocking commands

## Problem

Job queues such as BullMQ, Celery and Sidekiq need streams and blocking pops. Both must lose nothing in a leader change or slot move, and a gateway shares its connections between clients.

## Streams

Only the chosen design was built.

| Option | Why not, or why |
| --- | --- |
| Entry rows in id order, scanned | An append writes one row, but the head of a trimmed stream and of the pending list is behind its tombstones, and a new leader has no gap index. |
| Blocks of 100 entries, as in Valkey | Each append rewrites a block, and the feed could not name an entry. |
| Row families for groups and pending entries | Moves, flushes, backups, the feed and export would each need a case. |
| **Entries, groups, consumers and pending entries as elements of one collection, in one rank tree** | Only lookups, and nothing outside the type's package knows it. Lengths and pending counts are differences of ranks, so no counter can disagree with the rows, even during an import. |

A new element of a list or stream was looked up before it was written, which is always a miss of the row cache. The rank tree answers that now.

Trimming with `~` could imitate Valkey by removing multiples of 100. Valkey also ends a block at 4 KiB, so with large entries that would keep far more than it does. It is exact instead.

## Blocking

| Option | Why not, or why |
| --- | --- |
| Park the request in the write executor, and pop in the entry of the push | Valkey's exact order, and one commit fewer. But a gateway would need replies out of order, a token that outlives the wait, and a cancellation that races with the pop. |
| One upstream connection for each blocked client | Ten thousand workers would reconnect at each leader change. |
| Polling | Latency or load, and no order. It remains as the fallback, once a second. |
| **Repeat the non-blocking command when a wake-up and a read say that it may succeed** | Each attempt is an ordinary request, so tokens, redirections and the order of pipelines apply unchanged. One class serves replicas and gateways. |

- The write hook cannot mark the entries that wake someone: a write may be executed before a waiter registers, and commit after its read. The leader scans the keys of each committed entry instead, and only while it has waiters.
- A wake-up leads to a read, not to an attempt. An empty `XREADGROUP` writes its consumer's time, and would wake itself for ever.
- The read is false for a waiter that is not first. Otherwise, among hundreds of waiters, some periodic check would nearly always fall between a push and its pop.
- The simulator found that a gateway's `XREAD BLOCK` blocked the shared connection at the replica. Writes had hidden that, because their token makes them nested commands.
- Valkey's test "Unblock fairness is kept while pipelining" fails: a new `BLPOP` right behind a push takes the element before the blocked client. Sending every arrival behind the waiters would
  serialize a busy queue at one element for each commit. Reserving as many elements as there are waiters would not, but the handler would need the queues. That is not built.
- Through a gateway, the reply of `XREADGROUP` is stored with its token, so a large backlog failed on every try. The command now ends after 8 MiB.

## Measurements

`benchmarks/collection-rates.py` made the tables. Rates are in thousands per second, from three alternating runs, on the JVM.

### Appends to one key

A group of five, and a Valkey 9 primary with four replicas, `appendfsync always` and `WAITAOF 1 2` behind each pipeline, ran on one quiet machine with 32 AMD EPYC cores and one disk.
There were 64 clients and values of 100 bytes, and the length of each key was checked. The target was twice Valkey's rate.

| Command | Pipeline | RejoinDB | Valkey | Ratio of the medians |
| --- | --- | --- | --- | --- |
| `XADD` | 1 | 24, 24, 26 | 11, 12, 12 | 2.0 |
| `ZADD` | 1 | 24, 23, 23 | 11, 12, 13 | 1.9 |
| `LPUSH` | 1 | 27, 31, 25 | 12, 13, 12 | 2.3 |
| `XADD` | 16 | 94, 84, 76 | 93, 82, 63 | 1.0 |
| `ZADD` | 16 | 49, 39, 42 | 79, 73, 64 | 0.6 |
| `LPUSH` | 16 | 108, 111, 110 | 88, 65, 95 | 1.2 |

With pipelines, the write executor's one thread had two thirds or more of the leader's Java samples, and the rank tree over a third of all: each command read, parsed and rewrote its path.
Two changes followed. `RecordBenchmark` measured them without network or log, on the JVM of a busy machine, in three alternating runs:

| | `LPUSH` | `XADD` | `ZADD` |
| --- | --- | --- | --- |
| Before | 139, 150, 130 | 119, 121, 118 | 41, 41, 44 |
| An edit derives the new node's offsets and count from the old one | 169, 205, 167 | 135, 128, 123 | 42, 48, 51 |
| Also `ParsedNodes`, which keeps parsed nodes between commands | 196, 231, 267 | 130, 174, 156 | 41, 48, 46 |

Keeping a collection's editor open across the commands of an entry would also save the copies. It was not built, because every command needs a state to roll back to.

`ZADD` with random scores gains little. Each new member is a lookup that misses the cache, so its request also runs on a worker first. Each also logs a leaf and its parent, about 1.5 KB,
where Valkey logs 60 bytes. Twice Valkey's rate would be over 200 MB/s of log for each member, which only a tree with buffered updates could avoid.

### Large collections and old queues

A group of three on tmpfs shared four busy cores with the load and with tests, so single runs vary by a factor of two. There were 16 clients. Error replies fail a run; values were not checked.

| Command | 1,000 elements | 10,000,000 elements |
| --- | --- | --- |
| `LINDEX` | 131, 184, 202 | 102, 113, 146 |
| `RPOPLPUSH` | 8, 14, 9 | 8, 8, 10 |
| `XRANGE` | 29, 43, 47 | 18, 24, 24 |
| `XADD` | 14, 10, 11 | 11, 11, 12 |
| `ZRANK` | 20, 38, 41 | 18, 27, 26 |
| `SISMEMBER` | 14, 25, 20 | 13, 12, 7 |
| `SADD` | 13, 15, 15 | 10, 11, 10 |
| `HGET` | 16, 22, 24 | 13, 18, 18 |
| `HINCRBY` | 12, 14, 11 | 9, 8, 8 |

`LINDEX` reads a thousand fixed indexes in one pipeline; the others use no pipeline. The run of `ZINCRBY` did not finish in time. Loading took: list 124 s, stream 247 s, zset 339 s, set 162 s, hash 156 s.

| Elements through a queue of 1,000, after the leader was killed | New queue | After 1,024,000 elements |
| --- | --- | --- |
| List | 16, 22, 40 | 21, 39, 38 |
| Sorted set | 25, 39, 45 | 37, 43, 40 |
| Stream with a group | 20, 16, 19 | 17, 17, 20 |

### Blocking

On the same four cores, in one run of 300 pushes, a blocked client had its element a median of 1.4 ms after the push was sent, and 3.7 ms through a gateway. The push itself took 0.5 and 1.6 ms.
One push for 2,000 blocked clients served them all in 1.9 and 4.3 s. While any client is blocked, the scan of committed entries raised the leader's CPU time for pipelined `SET` by 14%, 4% and 4% in three runs.
