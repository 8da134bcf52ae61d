# A force-recovered claimant gave its slots to the returned group

**Found by** an independent test of the slot ownership fixes.

**Symptom.** A group claimed the slots of a lost group, which then returned. After `force-recover` of the claimant, from a log with the claim and all writes, clients read the rows from before the claim.

**Cause.** A confirmation yielded to every confirmed owner that was not removed, whatever its epoch. With two claimants at the same epoch, it also deleted the recovered group's rows.

**Fix.** It yields only to a higher epoch. Otherwise both groups keep their rows, and the rules for two owners apply.

**Cost.** A lost group that returns through `force-recover` with an epoch at least as high as the claimant's now needs `--resolve-disputes`.

**Test.** `SlotOwnerTest.recoveredClaimantKeepsItsSlotsFromTheReturnedGroup` and `forcedRecoveryDoesNotResolveADisputeBetweenTwoClaimants`.
