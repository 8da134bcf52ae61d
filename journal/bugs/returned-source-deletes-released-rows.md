# A returning lost source deleted released rows that no group had acquired

**Found by** an independent review of the slot ownership fixes, and confirmed in process only.

**Symptom.** A group released slots and was then named with `--lost-group`, while its recovered target confirmed older rows of them. When the group returned, it deleted its newer rows, without a dispute.
So did a lost owner that returned through `force-recover`, and a source whose slots had been claimed empty.

**Cause.** A higher epoch counted as proof that the owner continues the rows. That is false after a confirmation or claim that did not ask their group.

**Fix.** Such a step starts a new generation, in the bits of the epoch from 2^44 on. Only an epoch of the rows' own generation is proof. Other rows stay, `status` lists them, and `claim-slots --resolve-disputes` deletes them.
A group that answered the claim needs no such proof, because the claimant has compared the copies.
A list of acquired move ids at the target was rejected: it is gone when the target is removed or recovered, and it does not cover rows that a confirmation gives up.

**Cost.** After `--lost-group`, a group can retain rows that were in fact outdated, and takes no move of those slots until they are deleted. A leader of an earlier release still compares only epochs.
Two steps get the same generation if no report and no gossip knows of the first at the second.

**Test.** `ReturnedGroupTest`, `SlotOwnerTest.returningLostSourceKeepsReleasedRowsThatTheOwnerNeverAcquired` and `SlotOperationsTest.statusReportsReleasedRowsOnlyIfTheOwnerHasALaterGeneration`.
