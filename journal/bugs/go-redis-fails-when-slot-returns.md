# go-redis fails single calls when a slot returns to a group

**Found by** an independent test of the clients, also with release 0.3.0.

**How it shows.** 24 goroutines sent `INCR` while one slot moved between two groups. In 7 returns, 8 to 14 calls failed with `MOVED` or `EOF`. None was applied.

**Cause.** Each pooled connection that was once redirected for the slot [repeats that redirection](pipeline-hole.md), and closes. That costs two of the library's four attempts, and its pool has several such connections.

**Open.** The request may be the rest of a redirected pipeline, so it cannot be executed. A `MOVED` to the replica itself would cost one attempt, but would let that rest pass its start, which returns by way of the other group. No fix was built.

**Test.** `PipelineOrderTest.pooledConnectionOfGoRedisIsNotRedirectedForAReturnedSlot` and `connectionWithoutPipelinesStaysOpenWhenItsRedirectedSlotReturns` are expected to fail. They show the two lost attempts, without running the library.
