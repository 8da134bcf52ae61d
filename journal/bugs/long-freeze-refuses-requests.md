# A move refused requests although both groups were up

**Found by** an independent test of the operator's tools, which delayed each request between the groups by 1.5 s.

**How it showed.** Requests for the slots got `NOTAPPLIED the slot is moving between groups, and one of them does not respond`.

**Cause.** To finish [a move into a slow group](move-into-overloaded-group.md), the limit of the lag was raised from 0.4 s to 2 s, and that of a freeze from 1.6 s to 8 s. A request is held for 1.5 s.
That gave up a promise, and the overloaded case still failed.

**Fix.** A freeze is undone after 1.2 s at most, and starts only at a lag of up to 1 s.

Undoing the change was rejected: moves with a lag of 0.4 to 1 s would stall again, and 1.6 s also exceeded the hold. A longer hold was rejected, because Jedis sends a request again after 2 s.

**Cost.** A move waits while every batch takes over 1 s, instead of 2 s.

**Tests.** `MoveStarvationTest.slowBatchesRefuseNoRequest` and `freezeEndsBeforeTheHoldTimeoutIfItsLastBatchIsSlower`.
