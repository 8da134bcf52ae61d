# A recovered leader with an outdated `group-changes` did not wait for an added group

**Found by** an independent test of slot moves.

**Symptom.** It served overwritten values of slots that had moved to that group, and both groups took writes.

**Cause.** The survey covered only the groups in the leader's file and in its gossip views.

**Fix.** Group ids have no gaps, so one number says which groups exist. `force-recover` and `claim-slots` announce it to the group's replicas, the length of a gossip digest spreads it, and any group that a report names raises it. The new history stores it in a row, for later leaders. Refusing a source with an outdated file was rejected: that member is often the only one with a log.

**Cost.** A new administrator action, `announce-groups`, and a metadata row that earlier builds ignore.

**Test.** `SlotOwnerTest.laterLeaderWithAnOutdatedConfigurationWaitsForAnAnnouncedGroup` and `confirmationWaitsForAGroupThatOnlyAReportNames`; `RecoveryOperationsTest.announcesAddedGroupsToEveryReplicaBeforeAForcedRecovery`; `OwnershipGossipTest.spreadsTheExistenceOfAnAddedGroupThatIsDown`.
