# A rebuild of two groups kept the older copy of a returned slot

**Found by** an independent test of the [fix for returned slots](rebuild-prefers-older-copy-of-returned-slot.md), with random moves on real processes.

**How it showed.** A slot moved from group 1 to group 0, was written there, and moved back. The archive of group 1 ended before both moves, and both groups were lost.
`force-recover --from-backup` imported the later rows into group 0, and its ballot then deleted them in favor of the older ones of group 1.

**Cause.** The rebuild of group 1 skipped the slot, because group 0 now claimed it. An imported slot has no epoch, so that claim lost the ballot.

**Fix.** Such a claim does not count for a slot of which the rebuilt group has older rows. Both groups then have the later ones.

**Cost.** Those slots are imported twice.

**Tests.** `RebuildGroupTest.twoGroupsFromABackupKeepTheLaterCopyOfAReturnedSlot`, and `MovedSlotsRestoreTest.aSlotThatAnEarlierRebuildImportedDoesNotPrevailOverAnOlderCopy`.
