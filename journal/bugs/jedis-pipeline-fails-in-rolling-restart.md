# After a planned restart, a Jedis pipeline gets an error other than `MOVED`

**Found by** an independent test of the clients: 21 failed pipelines in a load with 26 planned restarts.

**How it showed.** `Response.get()` threw `IllegalStateException`, so the application could not tell whether its writes were applied. The manual promised replies or `MOVED`.

**Cause.** Jedis keeps pooled connections to the stopped process. A single command retries on another one, but a pipeline only logs the connection error.

**Failed attempts.** When Jedis reloads the slot map, it closes the pool of each node that `CLUSTER SLOTS` omits. Each variant ran twice per load, with Jedis 8.0.2 and four planned restarts of the leader.

| `CLUSTER SLOTS` lists | One thread with pipelines | 32 threads with single commands |
| --- | --- | --- |
| All members, as it does now | Fails (one run) | No error |
| All but a former leader that does not answer, as `CLUSTER NODES` does | Fails | Not run |
| Only leaders | No error but `MOVED` | 19 and 86 failed commands |

Jedis reloads the map right after `MOVED`, before a former leader is omitted. Listing only leaders avoids that, but closing a pool interrupts the threads that wait for one of its connections, and Jedis does not retry their `Could not get a resource from the pool`. That breaks single commands, which now get no error, so neither variant was kept. Neither helps a client that sends nothing during the restart.

**Open.** For such a client, the connection is idle from before the stop until after the restart, so no reply can tell Jedis of it, and the pipeline reaches no process. Jedis already gets the end of the stream, and does not check for it. With `setTestOnBorrow(true)` on the pool, the test passed in one run. That checks the connection before every command, at a cost that was not measured, so the manual offers it but does not prescribe it.

**Test.** `StockClientsTest.jedisPipelineGetsAReplyOrARedirectionAfterARestart`, expected to fail.
