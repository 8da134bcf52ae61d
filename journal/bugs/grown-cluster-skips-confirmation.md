# In a cluster that grew from one group, a recovered leader confirmed nothing

**Found by** an independent test of the operator's tools.

**Symptom.** A leader without `group-changes` served slots that had moved to the added group.

**Cause.** A leader that knew no other group skipped the confirmation.

**Fix.** The decision uses the [announced number of groups](recovery-skips-unknown-group.md).

**Cost.** None.

**Test.** `SlotOwnerTest.laterLeaderWithAnOutdatedConfigurationWaitsForAnAnnouncedGroup`, whose leader lists only itself.
