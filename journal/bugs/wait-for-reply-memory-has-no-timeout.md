# A request waited for reply memory without a timeout

**Found by** an independent test of the record service.

**How it showed.** Beside eight slow readers of 8 MB replies, a request got its reply after 19 s, and not `NOTAPPLIED overload:` after 10 s.

**Cause.** `RequestRouter` cancels the hold timer when the reservation fails, and starts no other.

**Fix.** `ReplyMemoryTimer` starts when the budget first refuses the request, which has been rolled back by then, and the router refuses it after 10 s. Waiting for the client to read its own earlier replies does not count.

**Cost.** A request that would have been answered after more than 10 s must be sent again.

**Test.** `SchedulingTest.refusesARequestThatWaitsTenSecondsForReplyMemory`.
