# What the simulator found in the protocol

No seed has broken a safety invariant within the fault bound. Seeds found three states that a group never
left and one wrong outcome after `force-recover`. Scripting found one error in the wording of the bound.

## A witness behind a placeholder never got a position

K has four data voters and a witness. One voter is gone, and the witness stands in for it. Another comes
back empty and becomes a placeholder. The leader sends a witness only positions that three data voters
hold, and only two exist, so the witness could not acknowledge M. The code had an exception for this, but
counted the unheard voter as able to hold a position. The leader led forever without committing. Seen in
the first 300 seeds.

Now a responsive witness counts toward the entry after M whenever M has a data placeholder. That commits
nothing. Kept as `LOSE_MEMBER_BESIDE_PLACEHOLDER`.

## A wiped witness as a placeholder left too few processes

In a group of three, K has voters A, B and the witness, and the learner C. B and the witness come back
empty, which is within the bound. Both became placeholders, whose processes cannot be learners in M, so
only A and C were left for a quorum of three. All four were running, and recovery refused for good.

One option was a chain of several uncommitted memberships, which needs a new safety argument. The other
was to let the witness stay a voter under its new generation when every data member has reported: its
old position then adds nothing to M's log. That was taken, and only where a placeholder would be needed
otherwise. Kept as `WIPE_WITNESS_AND_VOTER_BESIDE_LEARNER`.

## `init` finished too early

`init` was done, and spent its file, when one member was active and the others were unreachable: they
would activate on meeting it. If that one volume was then wiped, the others held a plan that nothing
could activate. One damaged member was enough. Now `init` goes on until a majority is active.

## A declared member is not repaired by a commit

The bound said that a member is repaired once an entry commits with it as a voter. Take E, alive and
connected only to the leader A. The operator declares it lost, and B, C and D store that. An entry
commits, so E is "repaired". A write commits on A, B and E. A and B roll back, which makes two damaged
members. The recovery takes the declaration for E's report, and the write is lost.
`FaultBoundTest.declarationOfLiveVoterCountsAsDamage` runs this.

The code was not changed: a declaration is the operator's word that the member will not acknowledge
anything again. The bound now says that such a member stays damaged until it has a new generation.

## A forced history answered a write of its predecessor

A deposed leader keeps its pending proposals for a while, to learn their outcomes. If the operator ran
`force-recover` on it in that time, the new history committed them and the clients got acknowledgements
under the old history, which had committed other entries at those indexes. One of 21,257 seeds with
forced recoveries did this, and only after the mix was changed to wipe a majority first: before that,
300 of 50,000 seeds had a forced recovery at all. Such proposals now have an unknown outcome. Kept as
`FORCE_RECOVERY_WITH_PENDING_WRITE`.

## Forced recoveries that do not see each other

An interrupted `force-recover`, followed by another while the first one's member is down, leaves sibling
histories. One such volume is enough to make a later recovery refuse with `OTHER_HISTORY`, and
`force-recover` is rejected too if no history has a majority of usable members. That is safe and was left as it is. The operator has to pick a history
and give the other members empty volumes, and the simulator's operator now does.

## The core's refinements

| Refinement | Evidence |
| --- | --- |
| A placeholder commits nothing | 4,943 of 50,000 seeds used one, with no violation. |
| An unheard witness may be a placeholder | 104 of 2,000 seeds had a witness placeholder. Without it `LOSE_WITNESS_IN_POWER_CUT` stays down. |
| A non-voter matches by its last voter generation | On the same 50,000 seeds: 4 needless refusals without it, all for too few matching volumes within the bound, and none with it. |
| A declaration needs a majority of holders | 1,258 of 50,000 seeds recovered on one. The rule only refuses more. The simulator cannot show that it is needed, because it counts a declared member as damaged throughout. |
