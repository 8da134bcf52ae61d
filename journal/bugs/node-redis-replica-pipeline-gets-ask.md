# With `useReplicas`, node-redis failed most read-only pipelines

**Found by** an independent test of the clients: 544 of 660 pipelines threw `ASK` on a healthy group of five.

**Cause.** A follower redirects each read, and the library follows no redirection in a pipeline.

**Fix.** [Like redis-py](replica-read-sees-later-write.md), node-redis gets a `CLUSTER SLOTS` whose ranges name only the leader. It routes by a range's last entry, so the entry with all members comes first.

**Cost.** Its connection for that command does not show `useReplicas`, so every node-redis client sees each group's first range twice.

**What remains.** An independent test of the fix tried earlier versions with `useReplicas`. 5.0.1 does not identify itself, so about 80% of its read pipelines fail. 4.7.1 fails every call after a leader's kill, for an unknown reason.
Both also fail on ad7e6fde.

**Test.** The node-redis case of `LibraryRoutingTest.givesRedisPyNoFollowerToReadFrom`.
Its `givesEarlierNodeRedisNoFollowerToReadFrom` is expected to fail. It shows the slot map that 5.0.1 gets, but not the failure of 4.7.1.
