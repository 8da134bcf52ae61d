# In a failover, the Java client queued half of the promised calls

**Found by** an independent test of the clients.

**Symptom.** With `maxQueuedCalls(1000)`, 800 of 900 reads and 900 writes failed at once.

**Cause.** Reads and writes are admitted separately, but shared one queue of that capacity while no member led.

**Fix.** The queues behind the admission have no limit of their own. Before the first slot map there is still one limit for all calls, since their groups are unknown.

**Cost.** None.

**Test.** `RejoinClientTest.queuesTheLimitOfReadsAndOfWritesWhileNoMemberLeads`.
