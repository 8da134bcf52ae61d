# A deposed leader under overload exhausted its heap

**Found by** an independent test of overloads, before the release.

**Symptom.** 2,300 direct clients pipelined four `SET`s of 60 KB each, and reconnected after 2 s. A native replica with 512 MiB that lost its leadership, while they kept sending to it, exited with `OutOfMemoryError`.
Release 0.3.0 has the same cause, but did not fail in five runs.

**Cause.** Each release of memory notified every waiter that fitted, also one that had not yet retried. A heap histogram on the JVM showed 700,000 such tasks on the event loops.
Fewer full collections, the first guess, did not help.

**Fix.** A waiter is notified once, until it retries. With a paused leader as the trigger, 3 of 3 runs failed before, and none of 4 afterwards.

**Cost.** None measured.

**Test.** `MemoryBudgetTest.notifiesAWaiterOnceUntilItRetries`.
