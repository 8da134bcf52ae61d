# Two racing `init`s with copies of the bootstrap file both failed

**Found by** the project's own runs, [once](failures-seen-once.md). It repeated in 2 of 14 races on real processes, with two groups of three.

**Symptom.** Once, one run was refused and the other timed out with a group that had no leader. Once, both waited for their plans to be stored until the timeout.

**Cause.** Each run drew its own history id, and a member replaces a plan that is not active. The runs overwrote each other's plans, or one activated its plan on a minority.

**Fix.** The history id is a hash of the members' generations, so both runs make the same plan. A run also accepts that the other has activated a plan that it made itself.

**Cost.** None. The plans still differ if a member restarts between the two runs' first observations.

**Tests.** `aRunWithACopyOfTheFileDoesNotReplaceAnActivatedPlan` and `continuesIfAConcurrentRunActivatesItsPlanFirst` in `ClusterInitializerTest`.
