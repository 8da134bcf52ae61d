# A feed consumer kept the records that `--resolve-disputes` had deleted

**Found by** an independent test of the operator's tools.

**Symptom.** After a resolution on the claimant, its consumer got neither deletions nor an error, and continued in the returned group's old log. The slots' versions also fell.

**Cause.** The feed reported a release without a copy like that of a move. The returned group never learned the claimant's versions.

**Fix.** Such a release gives `CURSORINVALID`. The resolution first makes the other owner continue after this group's versions.

**Cost.** The consumer must start from the existing records again.

**Test.** `ReturnedGroupTest.resolutionOnAClaimantInvalidatesItsFeedAndKeepsVersionsRising`.
