# A refused `claim-slots --lost-group` stayed in effect

**Found by** an independent test of the operator's tools.

**Symptom.** After the refusal, a recovered group confirmed its slots without the named group, which had returned. Both served the slots.

**Cause.** The command replaced the confirmation's survey by one without that group, and nothing restored it.

**Fix.** A refusal restarts the survey with all groups. A survey that has finished is not refused: the command waits for its commit. If the confirmation succeeds and the adoption in the same command fails, the error says both. Undoing the confirmation too would leave the slots in an unconfirmed group, and so block the claim at the group with the newest rows.

**Cost.** None.

**Test.** `SlotOwnerTest.refusedClaimDoesNotEndTheWaitForItsLostGroup`. The simulator's operator now makes such claims.
