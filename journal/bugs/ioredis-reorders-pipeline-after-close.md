# ioredis reordered a pipeline when the leadership returned

**Found by** an independent test of the clients: 10 pipelines in 12 leader transfers, and none on ad7e6fde.

**How it showed.** Six `SET`s of one key returned `OK`, but an earlier value was stored.

**Cause.** The [fix of pipeline holes](pipeline-hole.md) closes a connection that once had a write redirected. After a close, ioredis resends each command to a random primary, and those that reach another group return later than the rest.

**Fix.** ioredis 6.2 answers a `MOVED` to the same address with a new connection, and resends in order. `SelfRedirects` sends that instead of the close, for 2 s. A client that ignores it is then closed as before.

**Rejected.** Closing such connections while they are idle would race with the next call, and hit every library in each leader change. A `MOVED` to the former leader with a close would race with the commands' return.

**What remains.** By its source, the library reorders in the same way after any other lost connection, such as a killed leader's. Earlier versions of it still get the close, and so does a connection whose last redirection was within the same pipeline.

**Cost.** A replica now redirects to itself in this one case.

**Test.** `PipelineRefusalTest.ioredisIsRedirectedToANewConnectionUntilItIgnoresThat`. The reproduction had no wrong pipeline in one run of 12 transfers.
