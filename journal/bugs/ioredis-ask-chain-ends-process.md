# ioredis gets `ASK` for seconds, and a broken connection then ends Node.js

**Found by** an independent test of the clients, before a release. It is a regression of the [fix that keeps the connection](ioredis-reorders-when-connection-ends.md).

**How it shows.** Each client sent 900 to 3,700 independent `INCR`s per second to one slot, with 3 ms of delay each way, and had no `unhandledRejection` handler.
The leadership moved away and back, and 3 s later the leader was killed. Of 12 Node.js processes, 10 exited with "Connection is closed."; without the transfers 0 of 6, and on ad7e6fde 0 of 6.
Every request had got `ASK` until the kill, and in a longer run for about 10 s. Without the delay, the redirections end at once.

**Cause.** A request gets `ASK` while a resend of its slot is pending, and so becomes a pending resend itself. That ends only when the slot has no request for one round trip.
The library sends `ASKING` before each resend, and does not handle its rejection.

**Failed attempt.** Pending resends stopped blocking new requests 100 ms after the first resend. None of 6 processes exited, and both reproductions of the earlier reordering still passed, in one run each.
But new requests then pass the resends in transit. Of 4 clients that began a stream of unawaited `INCR`s 2 s after the leadership had returned, all had calls reordered, and none without the change.
A handler prevents the exit, whereas the reordering is silent, so the change was dropped.

**Untried.** Holding new requests, and executing the resends that arrive behind them first, would keep the order and end the redirections after one round trip. It needs an execution order that differs from the order of the replies.
`RequestSequence` stops requests by their order of arrival, a read waits while the oldest reply is an unfinished write's, and a deferred request gets its memory only when its reply is next. The held requests can also fill the queue before the resends are decoded.

By the library's source, no other reply makes it resend directly on the same connection: `MOVED` to the own address replaces the connection, and `TRYAGAIN` and `CLUSTERDOWN` select a random primary.

**Open.** Handle `unhandledRejection`.

**Test.** `PipelineRefusalTest.selfRedirectionOfIoredisEndsUnderContinuousRequests`, expected to fail.
