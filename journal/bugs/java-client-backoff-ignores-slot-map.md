# A Java call in its backoff ignored a new slot map

**Found by** an independent test of the clients, by reading.

**How it shows.** A slot moves, and its former group loses its quorum. A call that gets `NOTAPPLIED` there is retried there until its deadline, although the client knows the new owner.

**Cause.** A new slot map rerouted only the calls that waited for a leader.

**Fix.** A retry after a backoff goes to the slot's present owner.

**Test.** `RejoinClientTest.callInBackoffFollowsANewSlotMap`.
