# A second claim of the same slots repeated the epoch

**Found by** an independent test of slot moves.

**Symptom.** Other groups kept redirecting clients to the first claimant, which was lost.

**Cause.** Only gossip still knew the first claim's epoch, and a claim took the highest epoch from the answering groups alone.

**Fix.** Claims and confirmations also exceed the epochs in gossip.

**Cost.** None.

**Test.** `SlotOwnerTest.secondClaimExceedsTheEpochOfALostClaimant`.
