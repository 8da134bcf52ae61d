# With TLS, ioredis applied a write twice in a slot move

**Found by** an independent test of the clients, before a release: 25 to 81 doubled increments in 12 moves, and none without TLS or on ad7e6fde.

**How it showed.** Callers that shared a client each awaited one `INCR`, and got their last value plus 2, also for slots that never moved.

**Cause.** The [redirection to the replica's own address](ioredis-reorders-pipeline-after-close.md) stopped only the requests for a returned slot. ioredis ends the connection at that reply,
and over TLS, Node.js can then drop the replies that follow. The library resent the writes to other slots, which had been executed.

**Fix.** That redirection covers all slots, also if it answers a read. Every later reply of the connection is thus for a request that was not executed.

**Cost.** The requests in flight for other slots take a second round trip.

**Replaced.** The library now [keeps its connection](ioredis-reorders-when-connection-ends.md), and loses no reply.

**Test.** `PipelineOrderTest.ioredisKeepsItsConnectionWhenItsRedirectedSlotReturns`. The reproduction had no doubled increment in 4 runs of 12 moves.
