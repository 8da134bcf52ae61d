# A witness on a refused volume hid a renamed group from the commands

**Found by** an independent test of the operator's tools.

**Symptom.** With only an address template, all members of a group had been renamed, and its witness had refused its volume. The group served, but `backup` and `move-leader`
timed out, and `status --group` called it unavailable.

**Cause.** The [search for new names](template-cannot-find-renamed-group.md) ran only if no known process answered. The witness answered, but without a membership.

**Fix.** The search runs whenever no answer contains a membership.

**Cost.** With a template, a status round also searches for the members of a group that is not initialized.

**Test.** `RenamedMemberTest.findsARenamedGroupWhoseWitnessHasRefusedItsVolume`.
