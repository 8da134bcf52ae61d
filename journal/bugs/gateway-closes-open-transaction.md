# A gateway closed a connection within a transaction

**Found by** an independent test of the gateway.

**How it showed.** After a failed write to another group, the gateway closed a connection between `WATCH` and `MULTI`. ioredis reconnected silently, and its `EXEC` overwrote another client's update.

**Cause.** `ConnectionDrainer` closed between any two requests. The drain of a stop did too, also at replicas, and so did the eviction of an idle connection that holds scarce memory.

**Fix.** The drainer waits for `Connection.isAtCloseBoundary`, and the drain for the end of the transaction. An overdue connection is checked after every pass, since a busy one may be outside a transaction only briefly.
An eviction first drops the transaction's memory, and makes its `EXEC` fail.

**Cost.** A forgotten `WATCH` keeps a connection that refuses writes open, and delays a stop until its timeout. At that timeout the connection still closes, like that of any server that ends.

**Test.** `StopLoad`, and the mutant "a stop cuts a transaction"; `ClientPortTest.idleTransactionThatHoldsScarceMemoryIsRefusedInsteadOfClosed`.

**A regression of this fix,** found by an independent test: the check after every pass also closed at any read that ended with a request. A stop thus cut a redis-py pipeline that was still arriving, and 200,000 increments summed to over 320,000.
A pass now only completes a close that a periodic check has deferred (`ConnectionDrainerTest`). That [did not suffice](gateway-stop-cuts-pipeline.md). A [forgotten `WATCH`](forgotten-watch-prolongs-refusal.md) was a second regression.
