# The rows of a returned group could only be deleted

**Found by** an independent test of the slot ownership fixes.

**Symptom.** A group claimed the slots of a lost group, which returned intact. `claim-slots --resolve-disputes` on the claimant answered "has no disputed slots", and no command could keep or read the returned rows.

**Cause.** The command resolved only the slots that the leader had stopped serving, and a claimant keeps serving.

**Fix.** It also takes the slots that its survey shows to have two owners. Before the group gives them up, the other owner raises its epoch above this group's. Otherwise a forced recovery that loses the resolution would serve the discarded copy.

**Cost.** The other owner's leader must run this release. If the command is interrupted between the two commits, neither group serves the slots until it is repeated. `export` and `backup` still refuse a cluster with two owners.

**Test.** `SlotOwnerTest.administratorKeepsTheCopyOfTheReturnedGroupEvenIfTheClaimantIsRecovered` and `claimantKeepsItsCopyUnlessTheReturnedGroupRaisesItsEpoch`.
