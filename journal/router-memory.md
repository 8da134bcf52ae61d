# The memory of replies in gateways and the relay

## Problem

A router decoded each reply into objects, three to seven times its encoded size, and reserved them only afterwards. Each upstream connection had its own limit, in encoded bytes.
Two `KEYS *` ended a gateway, and one relayed `LRANGE` a leader.

## Options

None of the rejected options was built.

| Option | Result |
| --- | --- |
| Count the objects while decoding | Safe, but a list of 6 MiB of short elements exceeds a limit of 32 MiB. |
| A new `Reply` type that holds the encoded bytes | Every mapper matches on `Reply.Array`, and one that missed the new type would pass stored keys on unchanged. |
| Stream a reply to its client | A client that does not read would stop a connection that all clients share. |
| **Pack the elements of large aggregates** | Chosen. The types stay, and a reply below 64 KiB takes the same path as before. |

## Design

- `ReplyDecoder` encodes the small elements of an aggregate again whenever their objects reach 64 KiB. `PackedReplies` is the list of those runs and of the large elements. `ReplyEncoder` copies a run as it is.
- The decoder asks its call's `ReservingListener` before a reply grows beyond 16 KiB. After a refusal it frees the reply, skips the rest and estimates its size.
- `Sequencer` then waits for that memory in the budget's queue, and repeats the call. Nothing later was sent to the slot, and a write keeps its token.
- The reservation passes to the connection with the reply, and ends when the reply is encoded. Before, it ended at the delivery, so each stalled client could take the overcommit in turn.
- The replies to index queries are not packed, because their hits become objects anyway.

## Costs

A reply that does not fit is read and sent twice. A read can wait for about 10 s while stalled clients hold the pool, until they are closed; it used to fail.
That is open: only closing them sooner would free their memory, since a reply that has begun cannot be dropped. `GatewayProcessTest.largeReadDoesNotWaitForClientsThatDoNotRead` is expected to fail.

The gateway's CPU time on the JVM, with one thread and one client, in three alternating runs. The machine was contended, with a load average above 100, so these show no regression and little more.

| Request | 0.3.0 | With this design |
| --- | --- | --- |
| `GET` of 100 bytes, in pipelines of 100 | 7.2, 8.5 and 6.0 µs | 5.6, 6.4 and 5.6 µs |
| `LRANGE` of 50,000 short elements | 16.0, 15.7 and 13.3 ms | 13.3, 13.0 and 13.3 ms |
