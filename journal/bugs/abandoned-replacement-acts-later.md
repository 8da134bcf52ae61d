# A `replace-member` that had timed out could act much later

**Found by** reading the membership planner.

**How it showed.** In the simulator, two of five members were paused when the leader got the request, so it could not yet remove a third. When they resumed, long after the command would have ended,
the healthy member lost its seat to a name that did not run. Until then it could be neither admitted nor promoted.

**Cause.** The leader kept a request until the end of its term. Only the command checks that the new process runs and that the removal is safe.

**Fix.** A request expires after 5 s. The command has always repeated it, each time after those checks. A member that was already demoted is promoted again.

**Cost.** None while the command runs.

**Test.** `AbandonedReplacementTest`.
