# A slow command delays or fails a router's other calls

**Found by** an independent test of the gateway and its limits.

**How it shows.** During a script of 0.8 to 1.8 s, a gateway's other clients waited as long. During a `SINTERCARD` of 2.4 million members, they got `NOTAPPLIED` after 10 s. A pipeline of 100 scripts of 0.1 s never completed, even with a timeout of 40 s. At the leader, all of that worked.

**Cause.** An event loop's commands on single slots share one connection to each leader, whose replies are in order. After 5 s of silence the router takes it for broken, and resends its calls in the same order, so a longer read starts over each time. A batch ends by its bytes but not by its work, so short commands add up to that. The Java client has the same code.

**Fix.** The leader knows which requests are slow: those that exceed a limit on work and move to a worker, and those that wait for such a request's slot. Once one of them has been the oldest of its connection for 20 ms, the leader pushes `running`, and repeats that every 250 ms.
The router then detaches the connection, and sends the later calls on another one, with their tokens. It does the same once a reply of 4 MiB has been arriving for 20 ms. A batch ends after about 0.1 s of work.

**Rejected.**

- *Replies out of order.* A connection's requests also execute in order, and streamed replies cannot interleave.
- *Moving calls after 20 ms of silence.* In an overload every connection is silent that long, and each move would add load.
- *Moving without the leader's help.* With 100 slow calls in a row, each detached connection would go on to execute the other 99. So the leader refuses the slow requests behind a reported one.

**Bounds.** A router detaches at most 16 connections to a group. Calls that have moved twice, and writes to the slot of a slow write, use the connection for slow calls, which may take 8 of the 16. So a queue of slow calls, or of writes to a locked slot, does not delay new calls.
A detached connection is reused, and closes after 10 idle seconds, or when its slow call has timed out, which also ends the request.

**Cost.** A call behind a slow one waits 20 ms, and may be executed twice: a read in full, a write as a lookup of its token. A moved write that later times out has an unknown outcome. A write `withoutToken` that was already sent stays behind the slow call.
Other calls pay nothing. With a leader of 0.3.0, only large replies detach a connection.

**Tests.** `SlowCommandsTest`, `ProgressPushTest`, `RoutingEngineTest.slowCallDoesNotFailTheCallOfAnotherSlot` and `writeBehindSlowCallsMovesWithItsToken`, `RouterCommandsTest.batchEndsBeforeItDoesMoreWorkThanOneScriptMay`, and a mutant in `GatewayMutationTest`.
