# A request waited for reply memory without a timeout

**Found by** an independent test of the record service.

**How it showed.** Beside eight slow readers of 8 MB replies, a request got its reply after 19 s, and not `NOTAPPLIED overload:` after 10 s.

**Cause.** `RequestRouter` cancels the hold timer when the reservation fails, and starts no other.

**Open.** No fix has been tried yet.

**Test.** `SchedulingTest.refusesARequestThatWaitsTenSecondsForReplyMemory`, expected to fail.
