# Suspended seats

**Problem.** D and E are silent, so A, B, C and the witness are all needed for each commit. Two things may happen next.

1. C restarts while D and E stay away, as in a [zone outage](zone-loss-during-restart.md). The recovery must go without D and E.
2. C fails for good, and D and E return. The recovery must go without C.

Release 0.2.0 kept D and E as voters, and handled only the second. Release 0.3.0 made them `ABSENT`, and [handled only the first](bugs/returned-members-cannot-replace-failed-voter.md).

## Why no rule for `ABSENT` members can work

Under that membership, clones of A and B may recover with C. That is two damaged members. If the originals of A and B could go on with D and E, both sides would serve.
So a group must choose between "A, B and C may all restart without D and E" and "A, B, D and E may go on without C".

A volume can be cloned, but a process cannot. It suffices to weaken the first to "any two of A, B, C and the witness may restart", if the second needs all voters but one.

## The rule

K has a bare majority of m data voters, so every commit, and every recovery's M, needs each voter that is not a placeholder. A voter is *running* if an admitted process that opened its generation holds it; a witness, only until it has promised. For a partial recovery, only its promise to a takeover ends that.
Three kinds of recovery are possible under K:

| Kind | Hears | Needs |
| --- | --- | --- |
| Full | Every seat that is not `ABSENT` | As before; up to m - 1 may be damaged |
| Partial | All voters | Two voters are running |
| Takeover | All voters but one, and a suspended member that still has its generation of K | Those voters are running |

## The argument

- **Acknowledged writes** are on every data voter. A takeover has a running one, and a partial recovery an undamaged one.
- **Partial against full** is the case of `ABSENT` seats. Leaving the suspended state takes an entry of its own, which needs every voter, before a promotion or a removal.
- **Two partial recoveries** both hear all m data voters, of which one is undamaged, as with `ABSENT` seats.
- **A takeover and a partial recovery or another takeover** share a running process, since the takeover lacks only one. A data member must store the first one's M before anything commits or the next entry is appended, and then refuses a coordinator with an older log.
  A witness need not store M beside a placeholder. But each Prepare names the generation that it replaces, so only one recovery gets the promise of the generation in K. Only admitted processes count, so an uncommitted M makes no clone running.
  A [repeated partial recovery](bugs/failed-prepare-spends-witness.md) counts the witness again if that promise went to no takeover: no takeover with this witness then exists or can follow.
- **A voter on an empty volume** is treated as a silent one: it becomes a placeholder, and its process counts for nothing until the entry after M has committed.
- **A takeover after a full recovery.** One of the takeover's m members is undamaged, and took part in the full one. A running voter then had to store its M. A suspended member has promised, and lost its generation of K.
- **A full recovery after a takeover.** The takeover first commits with the entry after M, on m seats that are not `ABSENT` in K, since M admits no absent seat. The full recovery hears them all, and one is undamaged.
- **A silent leader's unseen entry** may make suspended seats learners, which a full recovery hears too. It could make an ordinary learner `ABSENT`, so a takeover needs a K without one. If K were uncommitted, another leader's entry could have made the seats `ABSENT` instead, so K must be committed.
- **A trusted witness** stands in for one silent member. A takeover without a data voter has the witness, which has promised to the other recovery. One without the witness has m + 1 data members, so the other recovery hears an undamaged one.

In a group of three without a witness, two running voters are both voters. The first case would be lost entirely: with one clone of B, A beside that clone and B beside C would both serve, so no rule handles both cases for either voter.
With a witness, the rule would hold. But one silent member is an ordinary fault there, and the group would wait for it whenever two other processes restart together, which 0.3.0 survives. So groups of three keep the rule of 0.3.0.

## What the simulator changed

- The leader ended the suspension as soon as D answered, in the 300 ms before it noticed C's failure. That entry never committed, and forbade the takeover. It now waits until D has caught up and an empty entry has committed.
- D and E had last heard C long ago, so both began to coordinate, and spent their generations on failed Prepares. A suspended member now yields to a voter with an equal log.
- `ZoneOutageTest` restarts the remaining members one by one and then together. So the first recovery ends the suspension, and the seats become `ABSENT` as before.

After those changes, 8,000 ordinary seeds passed, of which 112 had a suspension. So did 2,880 seeds with only groups of five and seven, longer absence timeouts and mostly this fault; they had 80 recoveries without a suspended member and 40 takeovers.

## What remains

The first rule counted only data voters, and needed over half of them. An independent test found that two of them could then no longer restart together, which 0.3.0 allowed. Counting the witness fixed that, at the price that a takeover cannot replace a data voter and the witness at once.

- If fewer than two voters keep running, as the first restart within the absence timeout, the recovery waits for the silent members. Release 0.3.0 recovered there, and 0.2.0 did not.
  No rule allows that beside a takeover: a cold restart looks like C beside clones of A, B and the witness, which is within the fault bound, while the originals go on with D and E.
  Deciding between the two at the observers would make a group's safety depend on their volumes.
- No takeover happens after the absence timeout or a recovery, if the silent members have restarted, or after a takeover's Prepare has failed.

## Second reading

An independent reader found no run within the fault bound that loses a write or gives two leaders, on paper or in recorded histories of real processes.
Two runs in which 0.3.0 served now waited, and are fixed: [a failed Prepare](bugs/failed-prepare-spends-witness.md), and [a suspended member on an empty volume](bugs/empty-suspended-member-blocks-recovery.md). That reader wrote both fixes. A further reader compared them with their arguments, on paper only, and found no fault.

The argument needs one reading of the fault bound: a suspended member whose seat a leader or a recovery has given to an empty volume counts as damaged if its earlier process or volume takes part again.
