# After a planned restart, a Jedis pipeline gets an error other than `MOVED`

**Found by** an independent test of the clients: 21 failed pipelines in a load with 26 planned restarts.

**How it showed.** `Response.get()` threw `IllegalStateException`, so the application could not tell whether its writes were applied. The manual promised replies or `MOVED`.

**Cause.** Jedis keeps pooled connections to the stopped process. A single command retries on another one, but a pipeline only logs the connection error.

**Open.** No server can fix it: the connection is idle from before the stop until after the restart, so no reply can tell Jedis of it, and the pipeline reaches no process. Jedis already gets the end of the stream, and does not check for it. With `setTestOnBorrow(true)` on the pool, the test passed in one run. That checks the connection before every command, at a cost that was not measured, so the manual offers it but does not prescribe it.

**Test.** `StockClientsTest.jedisPipelineGetsAReplyOrARedirectionAfterARestart`, expected to fail.
