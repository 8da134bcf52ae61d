# With `scaleReads`, a read in an ioredis pipeline sees the writes behind it

**Found by** an independent test of the [relay](../client-profiles.md#fifth-decision-a-relay-and-a-redirection-only-behind-a-proof), which does not cause it.

**How it showed.** In a planned restart of the leader, the pipeline `INCR k; GET k; INCR k` returned `313, 314, 314`.

**Cause.** ioredis resends each redirected command by itself, and chooses its node again. A write goes to the new leader. A read goes to a follower, and reaches the leader one `ASK` later.

**Fix.** ioredis 6.2 gets the [slot map without followers](node-redis-replica-pipeline-gets-ask.md) of node-redis. It too routes by a range's last entry, and keeps a connection to each node of any entry. With one node for a slot, `scaleReads` chooses the leader.
An earlier reading had dismissed that, because it looked only at redis-py's order of the entries.

**Rejected, untried.** `ASK` instead of `MOVED` would send the read straight to the leader, but every ioredis client would risk the [unhandled rejection](ioredis-ask-chain-ends-process.md) in each leader change.

**Cost.** Each group's first range is listed twice. Earlier versions of the library get the usual map.

**Test.** `StockClientsTest.ioredisPipelineKeepsItsOrderWithReplicaReadsInALeaderChange`.
