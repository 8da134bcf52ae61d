# A new pop can take the element of a client that blocked earlier

**Found by** Valkey's test of fairness in a pipeline.

**How it shows.** A pop right behind a push gets the element, and the blocked client keeps waiting. Clients that never block can so starve one that does.

**Cause.** A waiter is only woken by the push's commit, and then pops like any other client.

**Open.** Two designs were examined, and neither was built:

- [Reserving elements for the waiters](../streams-and-blocking.md) makes a new pop reply nil while the list has an element. If the waiter then disconnects, that reply was wrong.
- Holding the new pop until the waiters have popped is linearizable. But the leader must tell a waiter's attempt from a new pop, which a gateway of 0.3.0 does not show, and a paused gateway would delay every pop of its keys by the waiter's lease of 3 s.

**Test.** `PipelineOrderTest.popBehindAPushDoesNotPassABlockedClient`, expected to fail.
