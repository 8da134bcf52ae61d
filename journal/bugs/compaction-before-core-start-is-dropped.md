# A compaction before the start of the core was dropped

**Found by** the audit with slow copies of volumes, once, in the [release checks](../release-checks.md). **Fixed.**

**How it showed.** A recovery did not commit its membership for 91 s, until the run ended, although all six processes answered. One voter of its quorum stayed at index 943. No write was lost.

**Cause.** The storage starts its first maintenance before the core starts. That compacted the log beyond index 943, and reported the new base through the core's executor, which dropped events while there was no core.
As leader, the core then read the compacted entries again and again, got none, and never offered a snapshot. The next report follows a segment roll, which needs commits.
The fix of [a dropped storage failure](storage-failure-before-core-start-is-dropped.md) had bypassed that executor for failures only. The simulator has its own storage and executor.

**Fix.** `CoreDriver` defers the events that precede its start.

**Test.** `CoreDriverTest`. On real processes, with the failed run's volumes and a pause of 1 s inserted before the core's start, the group did not commit in a run of 35 s without the fix, and committed 0.4 s after the recovery began with it, once each.
