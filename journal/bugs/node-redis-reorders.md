# node-redis reorders the calls on one key in a slot move

**Found by** an independent test of the clients, in 8 of 8 moves.

**How it shows.** With one `INCR` each millisecond, issued without waiting, calls were overtaken by up to about 500 later ones. Pipelines and `multi()` kept their order.

**Cause.** In node-redis 6.4, `RedisCluster._execute` resends each redirected call after `await rediscover()`. New calls go to the new owner as soon as any reload has changed the map.

**Open; the server cannot fix it.** After `MOVED`, a resend has the same bytes as a new call, and the new owner cannot know that an earlier call is still on its way to or from the former owner.
`ASK` would avoid the reload, but then the client would never leave the former owner, and a reload for any other reason would reorder the calls in flight again.
[ioredis](ioredis-reorders-when-connection-ends.md) has the same limit.

**How to avoid it.** Await each call, or use a pipeline, `multi()` or `RJ.TXN`.

**Test.** `StockClientsTest.nodeRedisKeepsTheOrderOfUnawaitedCallsInASlotMove`, expected to fail.
