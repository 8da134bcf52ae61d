# A group that was given up served its slots again

**Found by** an independent test of slot moves, from a known issue.

**Symptom.** Restarted on its volumes, it returned overwritten values and took writes, although gossip had told it of the claim.

**Cause.** A leader never compared its slots with the other groups' after an ordinary recovery.

**Fix.** `DisputeMonitor` holds the requests for slots that gossip gives to another owner with a higher epoch, or that another group reports as its own. It commits nothing, because the view of a lost group never expires, and both groups keep their rows. `claim-slots --resolve-disputes` ends the dispute, and `status --check` fails for slots with no owner or two. A returning group that reaches no other group still serves: to prevent that, every cold start would have to wait for other groups, which could then never serve while those are down.

**Cost.** Disputed slots and commands without a key are unavailable. In a cluster that has had a claim, a forced recovery or a restore, a new leader holds requests until it has loaded its ownership.

**Test.** `SlotOwnerTest.returningLostGroupServesOnlyItsUnclaimedSlotsAndKeepsAllRows`, `neitherOfTwoOwnersServesUntilTheAdministratorChoosesOne` and `administratorOverridesTheHintOfALostGroup`. `returningLostGroupServesNoClaimedSlotsBehindAPartition` is expected to fail.
