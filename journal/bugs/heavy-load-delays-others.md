# Heavy loads delay a slow learner and other requests

**Found by** the project's own measurements. **Open.** No fix has been tried.

| How it shows | Cause | Test |
| --- | --- | --- |
| A slow follower stays a learner, and holds up a rolling restart, while a heavy load lasts | Commits wait only for followers above a [minimum rate](../follower-lag.md) | `FollowerLagTest.promotesLearnerBelowMinimumRate`, expected to fail |
| Paused requests of 8 MiB delay other large ones by 10 s | A partial request keeps its memory until the stall timeout | `ResourceLimitsTest.servesALargeRequestWhileAPartialRequestExceedsTheBudget`, expected to fail |
| Eight `MSET`s of 65,000 keys [delay small requests](../fairness.md) by 200 to 300 ms | Each is one atomic entry, which alone exceeds the 8 MiB of unapplied changes, so no write runs until it is applied. Letting merges take turns with small writes was tried, and left that wait. | `LongWriteTest.smallWriteDoesNotWaitForTheApplyOfALargeMset`, expected to fail |
| A range over expired keys delays small requests | Not isolated | None, and not measured again |
