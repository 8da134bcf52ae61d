# A restored cluster gave away slots that had moved twice during the backup

**Found by** an independent test of the backup tools.

**Symptom.** `backup` and `restore` succeeded, but no group served those slots.

**Cause.** A restored group with an unfinished move confirmed its slots against reports that came from other moments of the backup.

**Fix.** A restored group keeps exactly the slots that it owns in the backup, and cancels its moves. The backup and the restore have already checked that each slot has one owner.

**Cost.** None; such a group no longer waits for the others.

**Test.** `SlotOwnerTest.restoredOwnerKeepsSlotsThatMovedTwiceDuringTheBackup`.
