# A returning lost group moved its outdated slots to a healthy group

**Found by** an independent review of the slot ownership fixes, and confirmed in process only.

**Symptom.** A group was given up during a move, and a third group claimed its slots. When it returned, it finished the move, and the target became a second owner.

**Cause.** Disputes were checked only at the start of a move.

**Fix.** The source aborts if the slots are disputed when it contacts the target or would release them. The target refuses an import if gossip gives the slots to a third group with a higher epoch.

**Cost.** None.

**Test.** `ReturnedGroupTest.abortsAnUndecidedMoveOfClaimedSlots`.
