# An interrupted `init` left a new cluster in format 1

**Found by** an independent test of the operator's tools.

**How it showed.** The second run said "already initialized", and the cluster had no feed, moves or replicated settings.

**Cause.** The bootstrap file was spent before the format entry.

**Fix.** It is spent afterwards. Letting `init` finish the step with a spent file was rejected: on a cluster of 0.1.0 it would finalize the upgrade.

**Cost.** None. An activated group is still never planned again.

**Test.** `ClusterInitializerTest.completesARunThatWasInterruptedBeforeTheFormatEntry`.
