# A long write succeeds after it has stopped its connection's later writes

**Found by** the [simulator](../simulation-findings.md), in one of 188,395 seeds.

**How it showed.** A watched transaction with a time to live got its result. The server then closed the connection at its next write, as it does after a refusal that the client may not have read.
No write was lost or applied twice.

**Cause.** The first attempt ran in a fork while the members' clocks disagreed. It was refused, which stops the later writes at once.
The fork had queried an absent watched key, so `LongWriteRunner` still tried to merge it, met a conflict, and repeated the request. By then the clocks agreed.

**Fix.** An attempt that answers `NOTAPPLIED` ends the request. That covers a full token table and a flush during a move too.

**Cost.** Such a request gets the refusal instead of a further attempt.

**Test.** `LongWriteTest.refusedAttemptIsNotRepeatedAfterAConflict`. The seed converges with the fix.
