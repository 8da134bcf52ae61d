# A slow command delays or fails a router's other calls

**Found by** an independent test of the gateway and its limits.

**How it shows.** During a script of 0.8 to 1.8 s, a gateway's other clients waited as long. During a `SINTERCARD` of 2.4 million members, they got `NOTAPPLIED` after 10 s. A pipeline of 100 scripts of 0.1 s never completed, even with a timeout of 40 s. At the leader, all of that worked.

**Cause.** An event loop's commands on single slots share one connection to each leader, whose replies are in order. After 5 s of silence the router takes it for broken, and resends its calls in the same order, so a longer read starts over each time. A batch ends by its bytes but not by its work, so short commands add up to that. The Java client has the same code.

**Open.** No fix has been tried yet. A router should move the waiting calls to another connection once the oldest is slow. The leader should send keepalives while a request runs, and end a batch by its work.

**Tests.** `RoutingEngineTest.slowCallDoesNotFailTheCallOfAnotherSlot` and `RouterCommandsTest.batchEndsBeforeItDoesMoreWorkThanOneScriptMay`, expected to fail. The restart of a single long read has none.
