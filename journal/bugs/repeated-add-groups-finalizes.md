# A repeated `add-groups` finalized the upgrade of its groups

**Found by** reading the code, and reproduced in process.

**Symptom.** `finalize-upgrade` had activated format 5 in one group, and refused an added group because a member was down. `add-groups` with the present total then activated it there, although that member might run an earlier build. Before any finalization, the repetition changed nothing.

**Cause.** The repetition completes the initialization, which takes the other groups' format and waits for no member.

**Fix.** An initialization leaves a group alone that has format 4 or later.

**Cost.** None.

**Test.** `GroupUpdaterTest.repeatedAdditionDoesNotFinalizeItsGroups`.
