# A gateway's stop cut a redis-py pipeline, whose writes applied twice

**Found by** an independent test of the gateway's connections: 200,000 increments summed to over 320,000.

**Cause.** After 1 s, `ConnectionDrainer` closed a busy connection between any two requests, and the stop's deadline discarded unread input. redis-py repeats a whole pipeline after a close.

**Failed attempt.** Closing only at a check every 100 ms, instead of after each read, left the fault in about one run of three on a loaded machine.

**Fix.** A connection of redis-py closes only in a pause of its input: 2 s after a long pipeline, and otherwise 100 ms. Waiting for a pause alone would never end for a client that sends one call after another.
So the last reply is withheld: the library starts no call before it has that reply, and the pause comes with the end of the current one. The close after a failed write works alike.

At the deadline, the rest of a pipeline gets `NOTAPPLIED` for each command. If it is still arriving 60 s later, it is discarded, and a [malformed reply](../client-profiles.md#second-decision-an-abort-instead-of-a-guess) fails the call. Replicas now do that too, and also wait 2 s instead of 500 ms.

**A regression.** The first version withheld that reply for the whole 2 s. An independent test with `socket_timeout=2` then had a transaction doubled in each of five restarts, and none with 0.3.0: the library timed out, and repeated it.
The reply now leaves after 500 ms. The first time, the connection stays open for the rest of the 2 s, since the pause may be a stall. The second time it closes, or consecutive calls would keep it open for ever.
A socket timeout of 600 ms or less still expires. After a failed write, the next call can be refused too.

**What remains.** A client that stalls for the whole pause, exactly between two requests, [cannot be told from one that has finished](../library-faults.md).

**Cost.** In a stop, one call of each active redis-py connection takes 100 to 200 ms longer, or two long pipelines up to 600 ms each. The stop of a replica or gateway waits 2 s behind the last long pipeline.

Six clients that sent pipelines of 1 to 20,000 increments without a pause had exact counts and no error through five restarts of their gateway, whose stops took 2.4 to 2.7 s.

**Tests.** `ConnectionDrainerTest` and `RoutingTest.pipelineOfRedisPyThatOutlastsADrainEndsInAMalformedReply`.
