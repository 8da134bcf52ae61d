# A rebuild prefers its own older copy of a slot that left and returned

**Open.**

**Found by** an independent test of the fixes to rebuilds.

**How it showed.** A slot moved from group 1 to group 0, was written there, and moved back. A damaged segment ended the archive of group 1 before both moves. After `force-recover --from-backup` with the named backup, the key had its value from the backup, although the archive of group 0 had the write. The command said that later writes are lost.

**Cause.** `AcquiredSlots` [looks in other archives](rebuild-drops-slots-acquired-after-backup.md) only for slots that the group's own copy lacks.

**No fix was attempted.** It needs to compare the epochs in all archives, which [an unrelated damage](damaged-ownership-file-blocks-rebuild.md) must not prevent. `OfflineImport` must then replace owned rows, also within an unfinished export, and keep their epoch.

**Test.** `MovedSlotsRestoreTest.aRebuildTakesAReturnedSlotFromItsLaterOwner` is an expected failure.
