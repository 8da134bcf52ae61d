# `remove-group` named a retired member, and omitted its successor

**Found by** an independent test of the operator's tools.

**How it showed.** After a `replace-member` in the group, the list of processes to stop had the old name and lacked the new one, which a scheduler then left running.

**Cause.** The list came from the layout, which has only the initial names.

**Fix.** It has the seats of the membership, and any other running process of the group. If no process shows a membership, it has every known name.

**Cost.** One more round of status requests to that group.

**Test.** `SlotOperationsTest.listsTheSuccessorOfAReplacedMemberOfARemovedGroup`.
