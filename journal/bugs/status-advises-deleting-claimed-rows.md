# `status` advised deleting the rows of the last claimant

**Found by** an independent test of the fix for [mutual claims](retained-rows-advice-deletes-served-slots.md), which had caused it.

**How it showed.** Group 1 had once claimed slots 100-199. It was lost, group 0 claimed all its slots, and it returned. Both groups refused 100-199.
`status` printed `claim-slots --group 0 --resolve-disputes --slots 100-199`, which deleted an acknowledged write, in 2 of 2 runs.

**Cause.** `ReleaseAnalysis` assumed that a refused copy is the outdated one.

**Fix.** The command names only slots that another group serves, in an epoch that shows a claim from this group. Serving alone is no proof, because a group needs about 1 s to detect a dispute.
For all other refused slots with two owners, `status` tells the operator to choose, with the same sentence for each group.

**Cost.** For those slots, the operator must know which group served them last.

**Tests.** In `SlotOperationsTest`: `statusSeparatesTheServedSlotsOfAGroupThatRefusesOthers`, `statusAdvisesNoDeletionBeforeTheOtherOwnerHasDetectedTheDispute` and `statusAdvisesACommandForGroupsThatHaveClaimedSlotsOfEachOther`.
