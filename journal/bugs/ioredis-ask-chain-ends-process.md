# ioredis gets `ASK` for seconds, and a broken connection then ends Node.js

**Found by** an independent test of the clients, before a release. It is a regression of the [fix that keeps the connection](ioredis-reorders-when-connection-ends.md).

**How it shows.** Each client sent 900 to 3,700 independent `INCR`s per second to one slot, with 3 ms of delay each way, and had no `unhandledRejection` handler.
The leadership moved away and back, and 3 s later the leader was killed. Of 12 Node.js processes, 10 exited with "Connection is closed."; without the transfers 0 of 6, and on ad7e6fde 0 of 6.
Every request had got `ASK` until the kill, and in a longer run for about 10 s. Without the delay, the redirections end at once.

**Cause.** A request gets `ASK` while a resend of its slot is pending, and so becomes a pending resend itself. That ends only when the slot has no request for one round trip.
The library sends `ASKING` before each resend, and does not handle its rejection.

**Open.** Handle `unhandledRejection`.

**Test.** `PipelineRefusalTest.selfRedirectionOfIoredisEndsUnderContinuousRequests`, expected to fail.
