# A recovered group kept a release to a removed group for ever

**Found by** an independent test of the operator's tools.

**Symptom.** `FLUSHALL` and moves of those slots were refused, and the move could not be aborted.

**Cause.** The source looked for another owner only after the target had answered.

**Fix.** It also looks if the target was removed. That survey waits for no group, since only an owner's answer leads to a deletion.

**Cost.** None.

**Test.** `SlotOwnerTest.recoveredReleaseToARemovedGroupEnds`.
