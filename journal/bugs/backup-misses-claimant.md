# A backup that waited for orphaned slots missed their claim

Found by an independent test of the operator's tools, on real processes.

**Symptom.** After `force-recover` had lost an acquisition, `claim-slots` gave the slots to a third group. The running backup waited until its timeout of 10 minutes, and the archive had that gap.

**Cause.** It repeated only the copies that named the slots, and the claimant's copy preceded its claim.

**Fix.** After a round that resolves no slot, it also copies the groups that own those slots now.

**Cost.** One round of status requests for each such round.

**Test.** `RestoreCompletenessTest.aBackupCopiesAGroupAgainThatHasClaimedOrphanedSlots`.
