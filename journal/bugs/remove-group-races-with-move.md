# `remove-group` removed a group that was receiving slots

**Found by** an independent test of the operator's tools.

**Symptom.** `move-slots` and `remove-group` ran at once, and both exited with 0. The moved keys existed only in the removed group.

**Cause.** `remove-group` checked the groups and then wrote a file. Nothing ordered the two commands.

**Fix.** Before it writes the file, it commits a row in the group's own log, on condition that the group has no slot and no move. The group then refuses imports and claims. A group without a leader is removed only while none of its replicas with a log runs.

**Cost.** A new administrator action, `retire-group`, so the group's leader must run this release. Earlier builds ignore the row.

**Test.** `SlotOwnerTest.retirementFailsDuringAMoveAndStopsLaterMovesAndClaims`; `SlotOperationsTest.keepsAGroupThatReceivesSlotsDuringItsRemoval` and `keepsALeaderlessGroupWhileItsReplicasRun`.
