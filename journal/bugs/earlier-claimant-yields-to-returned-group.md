# A claim by an earlier release was given up to the returned group

**Found by** a review of the fix for [second-forced-recovery-takes-moved-slots](second-forced-recovery-takes-moved-slots.md), and reproduced in process and with real processes of both releases.

**How it showed.** A group that had been recovered or restored was lost. Release 0.1.0 gave its slots to another group with `claim-slots --lost-group`, and clients wrote there.
The lost group returned, and the upgraded claimant was force-recovered with all its entries. It redirected clients to the returned group, which had the rows from before the claim. A confirmation with `--lost-group` on that release did the same.

**Cause.** A confirmation took a lower epoch for a sibling history unless a row said that its owner had been named as lost. An earlier release writes no such row, and its epochs stay in generation 0, for which none was expected.

**Fix.** The evidence is now positive. Each claim and confirmation records which groups reported no copy of the slots. A group yields to a lower epoch only if its owner is in that record, and only moves have changed the epoch since.
Otherwise both groups hold the slots and keep their rows. A row for each claim beside the old ones was rejected: it would not cover confirmations, and two claims of different slots can have the same epoch.

**Cost.** One row, which each claim and confirmation rewrites. A sibling of a history that an earlier release has confirmed needs `--resolve-disputes`.

**Tests.** `ReturnedGroupTest.claimantOfAnEarlierReleaseHoldsSlotsThatALostGroupHadConfirmed` and `groupThatAnEarlierReleaseConfirmedWithoutALostGroupHoldsItsSlots`.
