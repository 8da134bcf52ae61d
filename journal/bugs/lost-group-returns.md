# A group that was given up served its slots again

**Found by** an independent test of slot moves, from a known issue.

**Symptom.** Restarted on its volumes, it returned overwritten values and took writes, although gossip had told it of the claim.

**Cause.** A leader never compared its slots with the other groups' after an ordinary recovery.

**Fix.** `DisputeMonitor` holds the requests for slots that gossip gives to another owner with a higher epoch, or that another group reports as its own. It commits nothing, because the view of a lost group never expires, and both groups keep their rows. `claim-slots --resolve-disputes` ends the dispute, and `status --check` fails for slots with no owner or two.

It also [served while the claimant was down](lost-group-returns-after-gossip-restart.md), if gossip had been emptied.

**Open, without a fix while groups start independently: a returning group that reaches no other group still serves.** Compare two runs. In the first, group 1 stops, is given up, and restarts behind a partition. In the second, all groups stop and only group 1 restarts.
Its volumes, its files and the messages that it gets are the same in both, since the claim could not write to its machines. It must serve in the second, because a group needs only its own members to recover. So it serves in the first.

These were considered. A wait for other groups with a timeout only delays the wrong answer. Without a timeout, or with a lease from the other groups, no group serves while the others are down, in every cluster.
A wait only after a long downtime needs a claim that waits as long, and still blocks the only surviving group of a long outage. Witnesses can be behind the same partition, and are optional.

**Cost.** Disputed slots and commands without a key are unavailable. In a cluster that has had a claim, a forced recovery or a restore, a new leader holds requests until it has loaded its ownership.

**Test.** `SlotOwnerTest.returningLostGroupServesOnlyItsUnclaimedSlotsAndKeepsAllRows`, `neitherOfTwoOwnersServesUntilTheAdministratorChoosesOne` and `administratorOverridesTheHintOfALostGroup`. `returningLostGroupServesNoClaimedSlotsBehindAPartition` is expected to fail.

**Outcome.** [Ballots](../slot-ballots.md) have replaced claims, and the code and tests named above are deleted. No group is given up any more: it is rebuilt under its own id, and its old volumes cannot recover without their observers, which know the later history. `SlotBallotTest` in `acceptance` starts them alone and beside the others. A quorum that never stopped remains a limit.
