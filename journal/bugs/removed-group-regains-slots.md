# A removed group got slots again

**Found by** an independent test of slot moves.

**Symptom.** `rebalance` with a configuration from before `remove-group` moved slots into the removed group. A claim then gave them a second, empty owner.

**Cause.** Only the command's own file was checked for the removal, and leaders left removed groups out of every survey.

**Fix.** Source and target each refuse a move to a group that their own file has removed. Surveys ask removed groups too. A claim is refused if a removed group is the last known recipient of a slot and is silent, unless `--lost-group` names it. If all three files are outdated, a [row in the removed group's log](remove-group-races-with-move.md) stops the move.

**Cost.** A claim or a confirmation waits up to 1 s for a silent removed group.

**Test.** `SlotOwnerTest.eitherLeaderRefusesAMoveIntoARemovedGroup` and `claimAsksARemovedGroupThatHasReceivedTheSlots`.
