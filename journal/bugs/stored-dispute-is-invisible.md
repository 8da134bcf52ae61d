# The checks passed while a group refused disputed slots

**Found by** an independent test of [the stored disputes](recovered-group-serves-disputed-slots.md).

**How it showed.** After three forced recoveries, a group refused slots of which another group retained the newest rows. `verify` and `status --check` exited with 0,
and the only command that `status` named deleted those rows.

**Cause.** The tools inferred disputes from two owners, but a stored dispute needs no second owner.

**Fix.** The leader's status has the slots that it refuses, for any kind of dispute. They fail both checks. `status` names the resolution and the claim that keep the newer rows,
and does not advise deleting the retained rows of a group that has released disputed slots.

**Cost.** One optional status field. A leader of an earlier build reports no disputes, and stores none.

**Test.** `SlotOperationsTest.coverageCheckFailsForSlotsThatTheirOnlyOwnerRefuses` and `statusAdvisesClaimingTheRetainedRowsOfDisputedSlots`.
