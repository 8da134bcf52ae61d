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

**Open.** A request that keeps arriving slowly holds the overdraft for 10 s.

**Attempts.** Two prototypes ran in process, with a pool of 1 MiB, a slow `SET` of 4 MB, and another large `SET` that waited. Both served the other one within 3 s beside a sender of 10 bytes/s. Neither was kept.

| The slow request is refused | It arrives evenly in 5 s | It arrives in 5 s, most of it at the end |
| --- | --- | --- |
| once it has kept another waiting for 1 s | Refused | Refused |
| if at its mean rate it needs over 10 s more | Served, but the other waits all that time | Refused |

The first ends the delay, but a client on a slow link then cannot use the overdraft while others want it. The second leaves delays of up to 10 s. Spilling the request to disk was not tried.

**Tests.** `ResourceLimitsTest.refusesAPausedRequestForWhoseMemoryAnotherWaits`. `servesALargeRequestWhileASlowRequestExceedsTheBudget` and its variant with the default stall timeout are expected to fail.

## A range over expired keys

**Not reproduced for other connections.** While 600,000 keys of one partition expired, 32 connections repeated `RJ.RANGE` on it. In two intervals of 3 s, small reads had a p99 of 23 and 11 ms, and writes 33 and 18 ms.
Without the ranges, these were 11, 10, 19 and 12 ms. The slowest request took 201 ms.

**Open.** The range itself took seconds, and the later requests of its connection wait for it.

**Attempt.** A prototype ended a page after 100 expired keys, with the last of them as `next`. The later read no longer waited, but `LIMIT 1` returned an empty page although a live key existed.
That is a wrong answer for [programs that read one page](../fairness.md#mass-expiry), so it was removed. Replies keep their order, so the later read cannot overtake the range either. An index of live keys was not tried.

**Tests.** `ExpiredRangeTest.rangeDoesNotBlockOtherConnections` and `firstPageHasTheLiveKeyBehindTheExpiredOnes`. `rangeDoesNotDelayALaterReadOfItsConnection` is expected to fail.

## A slow learner

**Open.** Commits [follow a learner](../catch-up.md#commits-follow-a-learner-again) only down to 8 MiB/s. One that copies slower than that, and slower than its group writes, stays a learner and holds up a rolling restart while that load lasts.

**Attempt.** A prototype dropped that [minimum rate](../follower-lag.md). In the simulator, a group that wrote 1,200 entries/s then wrote none for 90 s, and the learner was still not promoted after 300 s.
Any design must hold the group below the learner's rate, there 6 entries/s, and so turns one slow member into an outage. It was removed.

**Test.** `FollowerLagTest.promotesLearnerBelowMinimumRate`, expected to fail.
