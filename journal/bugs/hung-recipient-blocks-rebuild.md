# A disk that hangs during its upload blocks a rebuild

**Found by** an independent test of the operator's tools.

**How it shows.** `force-recover --from-backup` timed out, and so did a second run with `--lost-member`. `status` said that the member was copying, and that no action was needed.

**Cause.** `GroupRebuild` prefers the member that has a history, and does not know the lost members. The storage timeout does not cover the writes of a copy.

**Open.** No fix has been tried yet. Lost and stalled members could be excluded, and each write of a copy timed.

**Test.** `GroupRebuildTest.doesNotAskALostMemberForTheBaseLog` is expected to fail. The missing report of the stall has no test.
