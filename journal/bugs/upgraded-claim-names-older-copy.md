# After an upgrade, `claim-slots` named the outdated copy

**Found by** an independent test of the slot ownership fixes.

**Symptom.** A recovered group had yielded its slots on the previous release. After the upgrade, the claim of the group with the current rows was refused, and the error named the recovered group.

**Cause.** The fix for [claim-prefers-older-copy](claim-prefers-older-copy.md) changed the meaning of a yielded move's stored epoch, from the peer's to that of the rows, without a marker.

**Fix.** The field has its old meaning again, and the epoch of the rows is stored in the move's history id, which a yielded move does not use. An unmarked yielded move is never ranked above another copy.
A first attempt only marked the new meaning. A leader of the previous release would then still have deleted yielded rows that had no owner.

The age of rows that the previous release has yielded is unknown. If the other copy has a lower epoch than the one that they were yielded to, both groups at first accepted the claim, and the other copy was deleted.
Now both refuse it and say why. The administrator chooses a copy with `--lost-group`, and the other [is retained](returned-source-deletes-released-rows.md).

**Cost.** That choice needs a stop of the other group.

**Test.** `SlotMoveTest` in `config`, `SlotOwnerTest.claimRefusesCopiesOfUnknownOrder`, and `SlotOwnerTest.yieldedRowsWithoutAnOwnerSurviveALeaderOfAnEarlierRelease`.
