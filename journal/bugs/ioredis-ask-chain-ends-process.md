# ioredis got `ASK` for seconds, and a broken connection then ended Node.js

**Found by** an independent test of the clients, before a release. It is a regression of the [fix that keeps the connection](ioredis-reorders-when-connection-ends.md).

**How it showed.** Each client sent 900 to 3,700 independent `INCR`s per second to one slot, with 3 ms of delay each way, and had no `unhandledRejection` handler.
The leadership moved away and back, and 3 s later the leader was killed. Of 12 Node.js processes, 10 exited with "Connection is closed."; without the transfers 0 of 6, and on ad7e6fde 0 of 6.
Every request had got `ASK` until the kill, and in a longer run for about 10 s. Without the delay, the redirections end at once.

**Cause.** A request got `ASK` while a resend of its slot was pending, and so became a pending resend itself. That ended only when the slot had no request for one round trip.
The library sends `ASKING` before each resend, and does not handle its rejection.

**Failed attempt.** Pending resends stopped blocking new requests 100 ms after the first resend. None of 6 processes exited, and both reproductions of the earlier reordering still passed, in one run each.
But new requests then pass the resends in transit. Of 4 clients that began a stream of unawaited `INCR`s 2 s after the leadership had returned, all had calls reordered, and none without the change.
A handler prevents the exit, whereas the reordering is silent, so the change was dropped.

**Rejected.** By the library's source, no other reply makes it resend directly on the same connection: `MOVED` to the own address replaces the connection, and `TRYAGAIN` and `CLUSTERDOWN` select a random primary.
Its `READWRITE` after a change of roles proves nothing, because it learns the roles on another connection.

**Fix.** `ResendBarrier` holds new requests, and lets the resends behind them run first. The held requests then get new sequence numbers, so that a refused resend stops them. If a resend was redirected, they get `ASK`, and stay behind it.
They also get `ASK` if they fill the connection's queue, or after 500 ms, because the library resends a pipeline with a transaction only when it has all its replies.

**The same mistake.** A resend that never came, as for a command sent to a given node, kept the redirections going for as long as the traffic: every other resend renewed its deadline.
It now expires after 2 s without a resend of its slot and kind. The sixth wait lasts 3 s, so that this also happens on a busy slot.

**Result.** With 1,800 to 37,000 calls per second, and a kill 0.3 s after the leadership had returned, none of 12 processes exited, against 9 of 12 before. A client got 1 to 69 `ASK`s per return.
The streams of the failed attempt kept their order, as did the batches in slot moves, with and without TLS.

**What remains.** A connection that breaks between an `ASK` and the reply to its `ASKING` still causes the unhandled rejection. That is normally one round trip and two commits. It is longer:

- while more requests precede each resend than a connection may have in progress, 4,096 or 8 MiB, or the round trip exceeds 500 ms;
- for 2 to 6 s if a resend never comes, or longer if its slot fills the queue within 2 s.

**Cost.** The requests behind a held one wait too, also for other slots. If a resend never comes, they wait up to 500 ms each, and once up to 3 s. A pipeline with a transaction that arrives in several reads can wait 500 ms.

**Test.** `PipelineOrderTest.selfRedirectionOfIoredisEndsUnderContinuousRequests`, and the six tests after it.
`StockClientsTest.ioredisHasNoUnhandledRejectionIfItsConnectionBreaksAfterAsk`, which is expected to fail, shows the remaining rejection with the `ASK` of a follower.

**Outcome.** A replica [no longer sends ioredis `ASK` to itself](../client-profiles.md), and `SelfRedirects`, `ResendBarrier` and their tests are gone. The rejection remains for the `ASK` of a replica read, which the application must turn on.
