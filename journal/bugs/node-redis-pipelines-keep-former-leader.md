# With `useReplicas`, node-redis sent its read-only pipelines to a former leader indefinitely

**Found by** an independent test of [the earlier fix](node-redis-replica-pipeline-gets-ask.md): after two leader changes, 100 of 100 pipelines threw `ASK`.

**Cause.** The library connects to each follower with `READONLY`, and keeps that connection when the follower becomes the leader. After the next change, reads on it got `ASK`, which causes no reload of the slot map.

**Fix.** node-redis gets `MOVED` for a read of a key, also after `READONLY`. Its slot map routes no read to a follower, so such a read proves that the map is outdated.

**Cost.** One reload of the slot map for each leader change, as without `useReplicas`.

**Test.** `LibraryRoutingTest.redirectsAReadOfAKeyOfNodeRedisWithMovedAfterReadOnly`.
