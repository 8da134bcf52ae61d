# A failed `remove-group` left the group retired

**Found by** an independent test of the slot ownership fixes.

**Symptom.** With a read-only configuration directory, `remove-group` exited with "permission denied". The group then refused all slots.

**Cause.** The command committed the retirement before its first write to the directory.

**Fix.** It first writes and deletes a temporary file there. If the final write still fails, the error says that the group refuses slots, and to run the command again. A restored group deletes its retirement.

**Cost.** None. A command that is killed between the retirement and the write still leaves a retired group, because a log and a file cannot change atomically. `status` lists it as an unfinished removal, which a second run completes.

**Test.** `SlotOperationsTest.retiresNoGroupIfTheConfigurationCannotBeWritten` and `reportsTheRetirementIfTheWriteFailsAfterIt`; `statusReportsAGroupThatAnInterruptedRemovalHasRetired`; `SlotOwnerTest.restoredGroupIsNoLongerRetired`.
