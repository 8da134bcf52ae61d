# An earlier leader ignored the `--slots` of a resolution

**Found by** an independent test of the fix for [mutual claims](retained-rows-advice-deletes-served-slots.md).

**How it showed.** With replicas of da9be6f9, `claim-slots --resolve-disputes --slots 100-199` also deleted the served slots 9000-9099, in 2 of 2 runs.
With any leader, the command that `status` advised for 4,000 ranges exceeded the size limit of an HTTP request.

**Cause.** `slots` was a new field of an existing action, and the JSON parser ignores unknown fields. It listed every range.

**Fix.** A resolution with `--slots` is a new action, `resolve-selected-disputes`, which an earlier leader rejects. It has the slots as a bitmap of under 3 KB.
It is not sent in parts, as a claim is, because each resolution affects the group's other disputes.

**Cost.** One administrator action.

**Test.** `SlotOperationsTest.sendsAResolutionOfScatteredSlotsInOneRequestThatEarlierLeadersReject`.
