# An old view erased the stored claims over a lost group

**Found by** an independent test of the [stored claims](lost-group-returns-after-gossip-restart.md).

**How it showed.** Group 0 claimed slots of the lost group 1 while a follower of group 2 was paused. Group 0 stopped, the other members of group 2 restarted, and the follower resumed.
Group 1 returned, answered with the old value, and acknowledged a write that `--resolve-disputes` then deleted.

**Cause.** Any view replaced and hid the stored claims, so that a rolled-back claimant could withdraw them. The follower relayed a view from before the claim.

**Fix.** Only a view with at least their version replaces or hides them, and the stored version follows every newer view. Until then gossip passes them on, also to the claimant.
Its leader publishes above their version, which removes a claim that a rollback has lost.

**Cost.** Every replica rewrites `slot-claims` after each new view of a group in that file. A lost claim remains a hint for up to a second after it reaches the rolled-back leader.
A leader on an earlier build gets no stored claims, so there the hint remains until the group has an upgraded leader or passes its former term.

**Limit.** Versions do not order two views across a rollback of the claimant if its leader met neither the earlier view nor stored claims. A replica that is paused for all that time can still relay the higher version. This was not reproduced on real processes; `StoredClaimsTest.viewFromBeforeARollbackDoesNotReplaceALaterClaim` is expected to fail.

**Tests.** `StoredClaimsTest.viewFromBeforeTheClaimNeitherReplacesNorHidesIt` and `storesTheVersionOfTheLatestViewWithTheSameClaims`. `viewReplacesTheStoredClaimEvenWithALowerVersion` covers the rollback.

**Outcome.** [Ballots](../slot-ballots.md) have replaced claims, and the code and tests named above are deleted. Gossip no longer decides who may serve.
