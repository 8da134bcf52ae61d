# `claim-slots --lost-group` took the slots of a healthy group

**Found by** an independent test of slot moves.

**Symptom.** With an outdated address file the command could not reach the group, and accepted it as lost. Its keys read as absent, and two groups took writes.

**Cause.** The claiming leader, which was connected to the group, never asked it.

**Fix.** `GroupSurvey` asks lost groups like all others, and uses their answers. It gives up on one after six failed requests or 1 s, and only if it has never answered.

**Cost.** A claim takes up to 1 s longer.

**Test.** `SlotOwnerTest.claimUsesTheAnswerOfAGroupThatIsNamedAsLost`, and the simulator's mutant `MOVE_CLAIM_DOES_NOT_ASK_A_LOST_GROUP`.
