# A Jedis client that sent only pipelines never found the new leader

**Found by** an independent test of the clients.

**How it showed.** With the documented settings, 150 of 150 pipelines got `MOVED` in the 30 s after a planned restart of the leader.

**Cause.** In Jedis 8.0.2, a pipeline reloads the slot map neither after `MOVED` nor after a connection error, and the periodic refresh is off by default.

**Fix.** The documented settings include `topologyRefreshPeriod`. The server cannot cure it with the defaults: no reply to a pipeline causes a reload.
A follower could only relay every request without end, which fails again once that member is down or replaced.

**Cost.** Each client opens a connection to a seed once per second. The refresh can also cause a [hole in a pipeline](jedis-pipeline-hole.md), as any single command can.

**Test.** `StockClientsTest.jedisPipelinesFindTheNewOwnerWithoutASingleCommand`. `ClientRecoveryTest` uses the same settings.
