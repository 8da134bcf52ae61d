# A disk that hangs during its upload blocks a rebuild

**Found by** an independent test of the operator's tools.

**How it shows.** `force-recover --from-backup` timed out, and so did a second run with `--lost-member`. `status` said that the member was copying, and that no action was needed.

**Cause.** `GroupRebuild` prefers the member that has a history, and does not know the lost members. The storage timeout does not cover the writes of a copy.

**Fix.** During a copy, the core saves its unchanged state once per storage timeout, so a hung volume becomes stalled, and is then no recipient. Members that `--lost-member` names come last.
The first fix stopped there, and the next recipient refused because the hung one had a history. A rebuild and a recovery now ignore the history of a stalled member without a log.
Timing the copy's own steps would have included the waits for its source.

**Cost.** One small sync every 2 s during a copy.

**Tests.** `GroupRebuildTest.doesNotAskALostMemberForTheBaseLog` and `SilentMemberTest.memberReportsADiskThatHangsDuringACopy`.  The scenario `REBUILD_BESIDE_HUNG_COPY` covers the refusal.
