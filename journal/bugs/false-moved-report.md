# `move-slots` reported a move that never started

**Found by** an independent test of the operator's tools.

**Symptom.** After a leader change it printed "Moved" and exited with 0, while the source still owned the slots.

**Cause.** The new leader reported its applied ownership, which still showed an earlier move of the same slots.

**Fix.** A leader's report counts only once it has applied the entries of all earlier leaders. That holds for every command that reads the ownership. A move has finished only if the target has reached the source's epoch, and has not returned the slots.

**Cost.** Commands wait for a new leader's apply backlog.

**Test.** `SlotOperationsTest.doesNotTakeAnEarlierMoveForThePlannedOne` and `ignoresTheOwnershipOfALeaderThatHasNotAppliedItsLog`.
