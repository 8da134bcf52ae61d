# A new pop can take the element of a client that blocked earlier

**Found by** Valkey's test of fairness in a pipeline.

**How it shows.** A pop right behind a push gets the element, and the blocked client keeps waiting. Clients that never block can so starve one that does.

**Cause.** A waiter is only woken by the push's commit, and then pops like any other client.

**Open.** No fix has been tried yet. The leader could [reserve as many elements as there are waiters](../streams-and-blocking.md).

**Test.** `PipelineOrderTest.popBehindAPushDoesNotPassABlockedClient`, expected to fail.
