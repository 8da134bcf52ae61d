# Heavy loads delay a slow learner and other requests

**Found by** the project's own measurements. **Partly open.** The figures are of three replicas with 2 GiB each, on a 32-core VM at a load average of 100 to 170. The builds ran alternately.

## Large `MSET`s

**Cause.** An `MSET` of 65,000 keys is one entry, which alone exceeded the 8 MiB of unapplied changes. No write ran until it was applied, and the next merge then filled the window again.

**Fix.** Entries with a merge have a window of their own. Letting merges take turns with small writes had left the wait.

| Beside eight connections, for 15 s | Before | After |
| --- | --- | --- |
| Small writes of one connection | 134, 169, 184 | 743, 749, 684 |
| Their p99, ms | 664, 553, 672 | 181, 161, 190 |
| p99 of small reads, ms | 171, 172, 188 | 210, 186, 190 |
| `MSET`s | 41, 56, 48 | 43, 48, 42 |

**Cost.** Up to 8 MiB more of unapplied changes.

**Open.** A write still waits for the merge and the commit of one such entry, and a read for its apply. Splitting the entry would end its atomicity.

**Tests.** `LongWriteTest.smallWriteDoesNotWaitForTheApplyOfALargeMset` and `largeMergeWaitsForTheApplyOfAnotherWhileSmallWritesPass`. `smallReadDoesNotWaitForTheApplyOfALargeMset` is expected to fail.

## Paused large requests

**Cause.** An incomplete request kept the memory of its declared size until its connection was closed, after 10 s.

**Fix.** While others wait for memory, a request that has been paused for 1 s is refused. Beside 20, 200 and 20 paused requests of 8 MiB, a `SET` of that size took 10.5 (refused), 10.2 and 10.2 s before, and 1.5, 2.0 and 1.7 s after.

**Cost.** While memory is short, a client that pauses within a large request must send it again.

**Open.** A request that keeps arriving slowly holds the overdraft for 10 s. Refusing it sooner would keep a client on a slow link from ever sending a large value.

**Tests.** `ResourceLimitsTest.refusesAPausedRequestForWhoseMemoryAnotherWaits`. `servesALargeRequestWhileASlowRequestExceedsTheBudget` is expected to fail.

## A range over expired keys

**Not reproduced for other connections.** While 600,000 keys of one partition expired, 32 connections repeated `RJ.RANGE` on it. In two intervals of 3 s, small reads had a p99 of 23 and 11 ms, and writes 33 and 18 ms.
Without the ranges, these were 11, 10, 19 and 12 ms. The slowest request took 201 ms.

**Open.** The range itself took seconds, and the later requests of its connection wait for it. A page that ended early could be empty, which [would break programs](../fairness.md#mass-expiry).

**Tests.** `ExpiredRangeTest.rangeDoesNotBlockOtherConnections`. `rangeDoesNotDelayALaterReadOfItsConnection` is expected to fail.

## A slow learner

**Open.** Commits wait only for followers above a [minimum rate](../follower-lag.md). A slower one stays a learner, and holds up a rolling restart, while a heavy load lasts.

**Attempt.** A prototype dropped that minimum for learners. In the simulator, a group that wrote 1,200 entries/s then wrote none for 90 s, and the learner was still not promoted after 300 s.
Any design must hold the group below the learner's rate, there 6 entries/s, and so turns one slow member into an outage. It was removed.

**Test.** `FollowerLagTest.promotesLearnerBelowMinimumRate`, expected to fail.
