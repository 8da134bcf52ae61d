# Removing a silent witness

**Problem.** In a zone outage, A, B, C and the witness W are all needed for each commit. If W then failed, the group stopped until W or the zone returned, although a majority of the data members ran. One witness serves 50 groups.
No leader can demote W, since that entry needs W. The same held for a group of three with one member down.

## The rule

A recovery's M makes a silent witness `ABSENT` if all of this holds:

1. K is committed, and marks the witness as *removable*. Its author does that in format 7, unless it trusts witnesses, if K is *bare*: its data voters are a bare majority, it has no placeholder, and every other seat is absent or suspended.
2. Every data voter is proven, under its generation of K.
3. The witness delay has passed, or the witness reports a stalled volume.

In exchange, **a removable witness stands in for no data member**, even if `recovery.trust_witness` is set later.

## The argument

- **Nothing is lost.** Every commit under K needed every data voter, and those processes still run. So W has no later position.
- **Quorums overlap.** Those of M are all data voters of K, as in any membership without a witness.
- **A later recovery under K** hears all m data voters. One is undamaged and has stored M, since M needs all of them. W still believes in K, and would vouch for a missing voter. That is why it must not.
- **A later recovery under an earlier membership.** W has stored K, because K has committed and needed it. A trusted witness therefore refuses such a log.
- **A later recovery under a successor of K** could trust W again, but there is none that this recovery did not see. Only K's voters can lead under K, and it hears their processes.
  Another recovery's M needs the promise of an undamaged voter. Before this recovery, that would have violated condition 2. After it, either this M never commits, or that voter has it.
- **A [takeover](suspended-seats.md)** lacks one voter, so it shares a running data voter with this recovery.

## Options

| Option | Verdict |
| --- | --- |
| No mark: no witness vouches under any bare K | Built first. In 4 of 3,000 seeds, a group with a trusted witness then waited for an operator, which 0.3.0 did not. |
| Remove W at once, so that its restart costs no stall | Rejected. It cannot return before a fourth data voter, so every restart would end the detection of a rollback for the rest of the outage. |
| Also after a restart of a data voter | The first draft. A rolled-back voter could hide an uncommitted successor of K, under which W would be trusted later. |
| Also under a K with a learner, as [during an admission](bugs/admission-depends-on-hung-disk.md) | Unsafe if K is uncommitted: W may still vouch under the membership before it. |

**Cost.** A mark in the seat. A trusted witness is never removed, and trust that is set during an outage takes effect with the next membership. After a removal, the group is one whose witness is down: only its observers can detect a rollback of all three voters.

**Tests.** `ZoneOutageTest.threeVotersGoOnWithoutTheirWitness`, and the mutant `REMOVED_WITNESS_VOUCHES_FOR_VOLUME`.

**Second reading.** An independent reader could not refute the argument. On real processes, groups of three and five removed a killed, paused or hung witness, unless [a Prepare failed](bugs/silent-witness-stops-three-voters.md).
