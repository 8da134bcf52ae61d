# `force-recover --from-backup` emptied slots whose records were in that backup

**Found by** an independent test of earlier testers' leads.

**How it showed.** A slot moved to a group after the backup, and that group was lost. The rebuild exited with 0, and the slot served without its 100 keys.

**Cause.** It read only the lost group's own copy, and the former owner had deleted its rows, so the ballot found none.

**Fix.** The image of the rebuilt group also gets every slot that no other group claims, from the last state in which a backup or archive owns it (`AcquiredSlots`, `FormerOwners`). `OfflineImport` copies rows, tokens and versions as a move does. The image owns those slots in the lowest epoch, so the ballot prefers any other copy. That makes it safe to include the slots of a group that has no leader, whose claims are unknown.

Two alternatives were rejected. A refusal leaves the group down with no way to its records. Writing the records after the ballot lets clients read and change the empty slot first, and an interruption forgets the step. The first version wrote no index rows, because the write hook is registered outside `KeyspaceWriter`; a query in the test showed that.

**Cost.** The former owners' states are replayed too, one at a time. Beside a group without a leader, the command waits 10 s and then copies that group's slots as well, which the ballot deletes again.

**Test.** `RebuildGroupTest.groupFromABackupHasTheSlotsThatItAcquiredLater` and `groupThatWasAddedAfterTheBackupHasItsSlots`; `MovedSlotsRestoreTest` for archives.
