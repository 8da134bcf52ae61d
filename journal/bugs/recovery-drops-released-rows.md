# After the recovery of a move's target, the source deleted the only current rows

**Found by** an independent test of slot moves.

**Symptom.** The target had owned the slots before, and was recovered from that time. It served its old rows, and the intact source dropped the newer ones.

**Cause.** The confirmation ignored a release to its own group, and raised the epoch above the move's. The source took that for the acquisition.

**Fix.** A group gives up slots of which another has released newer rows, without raising their epoch. Both keep their rows until a claim. Rows that a confirmation has released are deleted only once a confirmed owner has an epoch that is at least theirs.

**Cost.** The slots have no owner until `claim-slots`.

**Test.** `SlotOwnerTest.recoveredTargetWithOlderRowsLeavesTheReleasedOnesForAClaim`, and the simulator's `NewestCopyIsServed`, with the mutant `MOVE_CONFIRMATION_IGNORES_NEWER_ROWS`. That checker found nothing in 1,200 seeds until entry losses were aimed at returning slots. Its first version rejected a correct seed, because it took a confirmed copy for an ancestor of those that the lost history had given away.
