# A message overtook the earlier write of its pipeline

**Found by** an independent test of the gateway.

**How it showed.** A client pipelined `SET` and `PUBLISH`, and a subscriber that read the key on each message sometimes got the old value. With the key's group paused, the `SET` failed and the message was delivered.

**Cause.** The planner gave a message the slot of its channel, and a script without keys a random one. The `Sequencer` runs different slots concurrently.

**Fix.** Such a request is a *barrier*, as is a transaction with only such commands. Only requests on a barrier's own slot run beside it, since their queue keeps the order, so messages of one channel and a namespace's commands still share a batch.
A barrier that writes is refused behind any failed write, and its failure stops all later writes.

Sending consecutive messages of different channels to one slot would batch them too. It was rejected without a trial: two messages of one channel could then commit in different groups, and arrive in either order.

**Cost.** Without a namespace, one connection commits once for each change of channel, and for each script without keys, one after another.

**Test.** `SequencerTest.keylessWriteRunsAloneAndIsRefusedBehindAFailedWrite` and `messagesOfOneChannelShareABatchWhoseFailureStopsAllLaterWrites`.
