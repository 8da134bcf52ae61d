# The advice for retained rows deleted other slots that the group served

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** `status` said that `claim-slots --group 0 --resolve-disputes` deletes the retained rows of slots 7000-7099. It also deleted slots 10000-10099, which the group had claimed and served,
and an acknowledged value went back to that of the returned group.

**Cause.** A resolution applies to the whole group. The advice considered only the retained rows, and a serving claimant reports no disputed slots.

**Fix.** `status` names the command only if every group has reported its slots, and none of this group's has a second owner or is disputed. Otherwise it names the dispute to end first.
The advice for refused slots has the same check for served ones.

**Open.** If two groups each serve slots that they have claimed from the other, either resolution deletes served rows. `status` advises neither; copy the keys first.

**Tests.** `SlotOperationsTest.statusAdvisesDeletingRetainedRowsOnlyIfThatDeletesNoOtherSlots` and `statusSeparatesTheServedSlotsOfAGroupThatRefusesOthers`.
