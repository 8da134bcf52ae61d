# A backup had a returned group's old rows while the claimant retained newer ones

**Found by** an independent test of the fixes of slot ownership.

**How it showed.** Group 1 claimed slots of the lost group 0, acknowledged a write, and released the slots to group 2, whose forced recovery lost the import. The returned group 0 refused the slots,
but `backup` and `export` exited with 0 and had the value from before the claim. The restored cluster deleted the retained rows, and `status` named no command that ends its dispute.

**Cause.** A leader derives [this kind of dispute](move-of-claimed-slots-hides-dispute.md) from gossip and does not log it. The backup tools knew only logged disputes.

**Fix.** Leaders and `SlotCoverage` share one rule, `SlotOwnership.findSlotsDisputedByRelease`. So a backup and a live export wait, the archiver reports a gap, and a restore to such a time is refused.
If every group answers and none has the released rows, `status` advises `--resolve-disputes`.

**Cost.** No backup completes until the dispute is resolved.

**Tests.** `MovedSlotsRestoreTest.aLaterReleaseOfClaimedSlotsIsAGapUntilTheResolution`, `SlotOperationsTest.statusAdvisesAResolutionOfALaterReleaseOnlyIfNoGroupHasItsRows`.
