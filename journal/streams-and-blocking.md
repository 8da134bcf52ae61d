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
