# The advice for retained rows deleted other slots that the group served

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** `status` said that `claim-slots --group 0 --resolve-disputes` deletes the retained rows of slots 7000-7099. It also deleted slots 10000-10099, which the group had claimed and served,
and an acknowledged value went back to that of the returned group.

**Cause.** A resolution applies to the whole group. The advice considered only the retained rows, and a serving claimant reports no disputed slots.

**Fix.** `status` names the command only if every group has reported its slots, and none of this group's has a second owner or is disputed. Otherwise it names the dispute to end first.
The advice for refused slots has the same check for served ones.

**Mutual claims.** Advice was not enough if two groups had claimed slots of each other. On real processes, the resolution on group 0 deleted its outdated slots 100-199 and its served slots 9000-9099,
and an acknowledged value was lost. With three groups, the result depended on the order of the resolutions.

The leader now refuses a resolution that would delete served rows, or copies whose epochs suggest different disputes, unless `--slots` names them. It deletes nothing outside `--slots`, and `status` prints the command for the refused slots.
Retained rows count as another dispute, since a forced recovery can turn the outdated copy into them.

**Cost.** Deleting a serving claimant's copy needs `--slots`. So does deleting all copies of a returned group that once claimed some of them.

**Tests.** `MutualClaimsTest`, and in `SlotOperationsTest`: `statusAdvisesDeletingRetainedRowsOnlyIfThatDeletesNoOtherSlots`, `statusSeparatesTheServedSlotsOfAGroupThatRefusesOthers` and `statusAdvisesACommandForGroupsThatHaveClaimedSlotsOfEachOther`.
