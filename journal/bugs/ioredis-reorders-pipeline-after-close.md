# ioredis reordered a pipeline when the leadership returned

**Found by** an independent test of the clients: 10 pipelines in 12 leader transfers, and none on ad7e6fde.

**How it showed.** Six `SET`s of one key returned `OK`, but an earlier value was stored.

**Cause.** The [fix of pipeline holes](pipeline-hole.md) closes a connection that once had a write redirected. After a close, ioredis resends each command to a random primary, and those that reach another group return later than the rest.

**Fix.** ioredis 6.2 answers a `MOVED` to the same address with a new connection, and resends in order. `SelfRedirects` sends that instead of the close, for 2 s. A client that ignores it is then closed as before.

**Two faults of the first fix.** It [doubled writes over TLS](ioredis-doubles-behind-self-redirection.md). It also kept the close while a redirection of any slot was recent, which was taken for rare.
A second test of the clients showed it in a plain rebalance, with up to 4 wrong pipelines in 12 moves. At one `MOVED`, ioredis sends a whole range to the target, which redirects the slots that it does not own yet, and later receives them.
That close protected no order, so now only a recent redirection to another leader of the group prevents the redirection to the own address.

**Rejected.** Closing such connections while they are idle would race with the next call, and hit every library in each leader change. A `MOVED` to the former leader with a close would race with the commands' return.

**What remains.** By its source, the library reorders in the same way after any other lost connection, such as a killed leader's. Earlier versions of it still get the close.
If a slot arrives between two writes of one pipeline, the first is on its way through the former owner, and the second can pass it, as it could after a close.

**Cost.** A replica now redirects to itself in this one case.

**Replaced.** Two more cases remained, so the library now [gets `ASK`, and keeps its connection](ioredis-reorders-when-connection-ends.md).

**Test.** `PipelineOrderTest.ioredisIsRedirectedToTheSameReplicaUntilItIgnoresThat` and `ioredisKeepsItsConnectionWhenItsRedirectedSlotReturns`.
The reproductions had no wrong pipeline in 2 runs of 12 transfers, and in 6 runs of 12 moves.
