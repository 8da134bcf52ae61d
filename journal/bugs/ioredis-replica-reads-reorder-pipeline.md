# With `scaleReads`, a read in an ioredis pipeline sees the writes behind it

**Found by** an independent test of the [relay](../client-profiles.md#fifth-decision-a-relay-and-a-redirection-only-behind-a-proof), which does not cause it.

**How it showed.** In a planned restart of the leader, the pipeline `INCR k; GET k; INCR k` returned `313, 314, 314`.

**Cause.** ioredis resends each redirected command by itself, and chooses its node again. A write goes to the new leader. A read goes to a follower, and reaches the leader one `ASK` later.

**Rejected, untried.** `ASK` instead of `MOVED` would send the read straight to the leader. But the leader's connection does not show the setting, so every ioredis client would risk the [unhandled rejection](ioredis-ask-chain-ends-process.md) in each leader change.
The [slot map without followers](replica-read-sees-later-write.md) that redis-py gets relies on its use of a slot's first entry.

**Remedy.** Leave `scaleReads` off. It gains nothing, since the leader answers every read.

**Test.** `StockClientsTest.ioredisPipelineKeepsItsOrderWithReplicaReadsInALeaderChange` is expected to fail.
