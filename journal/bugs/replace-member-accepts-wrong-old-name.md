# `replace-member` succeeded with a wrong OLD if NEW was a member

**Found by** reading, in an independent test of the operator's tools.

**Symptom.** With a mistyped OLD, or with the two names swapped, it changed nothing, exited with 0, and advised removing OLD.

**Cause.** To be repeatable, it took a seat of NEW and none of OLD as the result of an earlier run.

**Fix.** A run that has not seen OLD's seat needs evidence. If OLD is an initial name, NEW must have its seat. Otherwise NEW must not have its own initial seat, and OLD must have an address.
A later review found that swapped names still passed if the member was an earlier replacement. Neither rule now applies while OLD runs on an empty volume.
A [logged replacement](repeated-replacement-of-returned-name-fails.md) always counts.

**Cost.** A repeated run fails if OLD was itself a replacement and has left the address file, or if a name has returned in another seat. With an address template every name has an address,
so a wrong OLD still passes if NEW is an earlier replacement; nothing is changed then.

**Tests.** `MemberReplacerTest.aRepeatedCommandSucceedsOnlyWithTheReplacedName` and `refusesSwappedNamesIfTheMemberIsAnEarlierReplacement`.
