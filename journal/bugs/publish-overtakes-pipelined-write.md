# A message overtook the earlier write of its pipeline

**Found by** an independent test of the gateway.

**How it showed.** A client pipelined `SET` and `PUBLISH`, and a subscriber that read the key on each message sometimes got the old value. With the key's group paused, the `SET` failed and the message was delivered.

**Cause.** The planner gave a message the slot of its channel, and a script without keys a random one. The `Sequencer` runs different slots concurrently.

**Fix.** Such a request is a *barrier*, as is a transaction with only such commands. Only requests on a barrier's own slot run beside it, since their queue keeps the order, so messages of one channel and a namespace's commands still share a batch.
A barrier that writes is refused behind any failed write, and its failure stops all later writes.

Sending consecutive messages of different channels to one slot would batch them too. It was rejected without a trial: two messages of one channel could then commit in different groups, and arrive in either order.

**Cost.** Without a namespace, one connection commits once for each change of channel, and for each script without keys, one after another.
These are three alternating runs of `redis-benchmark` after a warm-up, through a gateway of 0.3.0 and one of this release, on the same two groups of three. All ran on the JVM, on eight CPUs of a machine with a load of over 70. The new gateway also has this release's other changes.

| Load | 0.3.0 | This release |
| --- | --- | --- |
| `PUBLISH` to 1,000 channels, one connection, pipelines of 100, a second | 12,700; 31,300; 14,300 | 426; 561; 539 |
| The same to one channel | 41,000; 52,600; 49,500 | 25,700; 36,500; 33,400 |
| The gateway's CPU time for a `GET` without pipelines, µs | 52, 21, 18 | 45, 22, 21 |
| The same in pipelines of 500 | 4, 2, 2 | 3, 3, 2 |

Consecutive messages of one group [now share a batch](publish-pipeline-outlasts-stop.md).

**Test.** `SequencerTest.keylessWriteRunsAloneAndIsRefusedBehindAFailedWrite` and `messagesOfOneChannelShareABatchWhoseFailureStopsAllLaterWrites`.
