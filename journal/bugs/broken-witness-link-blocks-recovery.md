# One broken link between the best log and the witness kept a group down

**Found by** an independent test of the [wait for the witness](detached-intact-volume.md).

**Symptom.** After a power cut only A had the last entry, one follower started on an empty volume, and the link between A and the witness dropped packets. All six processes ran, and the group had no leader until the link returned.

**Cause.** The others [take over](one-broken-link-blocks-recovery.md) only from a holder whose report says that it awaits members. It said so for a missing data member,
but not while it waited for a witness, for an added name, or for enough usable members to form a quorum.

**Fix.** The report says so in each of these waits. A member takes over only if it has none of them itself, so a witness that is down for everybody causes no copying.

A member first judged that only by the membership in its own log. If only the best log had the entry that made a silent witness `ABSENT`, or gave a seat to an added name, nobody took over.
The report now names the awaited members, and a member that hears them all takes over too.

**Cost.** The takeover starts after the witness delay and five election timeouts, and each member that takes over copies the holder's store and log.

**Tests.** The scenarios `RECOVER_BESIDE_BROKEN_WITNESS_LINK`, `RECOVER_TWO_EMPTY_BESIDE_BROKEN_WITNESS_LINK` and `RECOVER_BESIDE_BROKEN_LINK_AND_ABSENT_WITNESS`, and their mutants in `MutationTest`.
