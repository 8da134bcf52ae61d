# A rebuild prefers its own older copy of a slot that left and returned

**Found by** an independent test of the fixes to rebuilds.

**How it showed.** A slot moved from group 1 to group 0, was written there, and moved back. A damaged segment ended the archive of group 1 before both moves. After `force-recover --from-backup` with the named backup, the key had its value from the backup, although the archive of group 0 had the write. The command said that later writes are lost.

**Cause.** `AcquiredSlots` [looks in other archives](rebuild-drops-slots-acquired-after-backup.md) only for slots that the group's own copy lacks.

**Fix.** `FormerOwners` no longer counts a slot as the group's own if another archive owns it in a later epoch, or has acquired it in the move at which the group's archive ends. It is then fetched like any acquired slot, and `OfflineImport` first drops the older rows.
The slot does not keep its epoch. That was assumed harmless, and [was not if two groups are rebuilt](joint-rebuild-keeps-older-copy.md).

**Cost.** Every rebuild from a backup reads all groups' ownership files. [Unreadable ones](damaged-ownership-file-blocks-rebuild.md) are skipped in that comparison.

**Test.** `MovedSlotsRestoreTest.aRebuildTakesAReturnedSlotFromItsLaterOwner`. The replacement of the rows was checked on real processes.
