# Which observers count

A recovery is safe if its quorum of observers intersects that of every earlier sync. That holds for majorities of five seats, and [failed for names](bugs/retired-observer-counts-twice.md), of which a group that has replaced members has more.

## The rule

Each answer has the last position of the observer's log, and the data seats of its latest membership. A round takes the membership M of the latest log, by epoch and position, and counts the answers of M's names.

## The argument

Suppose that a majority of M's names has answered, and M is outdated: a replacement R has committed after it. Take the first such R.

1. R's new name is `ABSENT` in R, so R committed on a majority of the data seats under names that M has too.
2. That majority and the answering one share a name.
3. That observer's log has R, so it is later than any log without R, and M would not have been chosen.

So the counted names are current, and each holds one seat. The argument assumes what rule 8 already does: the observer in the intersection still has its volume.
A process that is opening its volume has watermarks but no membership yet. It would break step 3, so it does not count until its core runs.

| Case | Result |
| --- | --- |
| No answer has a log | Every name counts. Empty volumes have no watermarks, whatever their names, and a lost group must not block others for good. |
| A process has refused its volume, or waits for a lock or for space | It has no membership, which [would break step 3](bugs/retired-observer-counts-beside-swapped-volumes.md). Beside a log, it counts only towards the majority of all seats. |
| A sync reached a member that was replaced afterwards | Unchanged: the new member gets the watermark from the group's periodic reports. |

## Quorums

A group's observer groups are the first three of a fixed sequence that have not been removed. The *senior* ones are those with which it was created. Below, a group answers if a majority of its seats does.

| Observers | A sync needs | A recovery needs, beside a majority of all seats |
| --- | --- | --- |
| Three senior groups | Two, in format 7 and while no ballot locks the group; otherwise all | Two |
| Any others | All | One senior group; or, in format 7, two groups, one of which is in every layout that has the observed group |

A recovery must hear of some position beyond its log, if any sync beyond that log has completed. The leader and the coordinator may have different files, and stores of different ages.

1. **Same observers.** Two of three intersect. Release 0.3.0 reads from one group, but no member runs it in format 7. This release reads from two in any format, since its volumes may predate the upgrade.
2. **Additions** change no observer of a group that has three. One with fewer syncs at all of them, and every recovery hears a senior one.
3. **The coordinator knows of a removal, and the sync preceded it.** The removal's ballot locks the group, so every sync from then on needs all observers. A leader takes the removal from its log, so the sync of the assignment reaches each group that replaces the removed one, if its file has that group.
   If the coordinator's store has the removal, its log has all earlier syncs. If only its file has it, `remove-group` has written that after this sync, whose position exceeds the earlier ones. A leader of release 0.3.0 synced at the earlier observers instead, but then the entry of format 7 follows the removal.
4. **The sync followed a removal that the coordinator does not know.** The sync of the lock has reached all of the coordinator's observers. Later syncs reach all that remain. A read quorum includes one of those unless it consists of removed groups that still run, and a single senior group can be one.
   That [let a rolled-back group serve](bugs/removed-observer-lets-rollback-serve.md). A removal now flushes the store, which leaves volumes that were copied during its ballot.

So the argument assumes that only `remove-group` removes a group from the file. `ObserversTest` enumerates the quorums of cases 1, 2 and 4, for every sequence of three changes from two to six groups.
Storing seniority in the log or the file was rejected: the coordinator's store may lack it, and the leader's file too.

A second reading found that gap in case 4, which `ObserversTest` excludes, and two further assumptions. Neither was reproduced, and the periodic reports close both within a second at every observer that runs.

- Case 1: a machine that is restored with its executable runs release 0.3.0 on a volume of format 6, and may read from the one group that a later sync has omitted. That group must have been down since the copy.
- Case 3: `remove-group` runs no ballot for a group whose addition is incomplete. No slot has moved to or from its batch by then, but a cluster that grows from one group may have synced a replacement there.

On real processes, a move ended without one of three observer groups, and its rolled-back source then waited or refused beside each of four sets of observers.

## What observers cannot prevent

Two limits lie beyond the fault bound: a write whose holders are all rolled back, and copies that serve beside their originals.

| Attempt | Result |
| --- | --- |
| The members of an observer group save in turn | **Kept.** Each still saves every 5 s. On a virtual clock, with all processes started together, the first of five has a position on disk within 2 s, where it took up to 5. |
| A recovery waits while observers hear a leader | **Kept.** It [refuses copies](bugs/copies-of-a-group-serve.md) only while the originals have a leader that reaches its neighbors. |
| Every observer saves each second | Not built. Five times the syncs, 4,000 a second at 2,000 replicas, for one second less. |
| A sync before each acknowledgement | [Built in the simulator](bugs/detached-intact-volume.md). It closes the first limit, and a group that reaches no observer acknowledges nothing. |
| The same with a timeout | Not built. It adds a round trip and a file replacement on other groups' disks to every write, and leaves the limit wherever the timeout passes. |
| Leases from the observers | Not built. They close the second limit, and a group that reaches no observer stops. |

No rule closes either limit and keeps groups independent. Suppose that a group with a quorum acknowledges writes while it reaches no observer, and that five intact volumes recover once the observers answer. Take three runs that are equal until time t.

1. The group is cut off from its observers at t, and acknowledges a write. By the first assumption it must.
2. Its machines lose power at t, and restart within reach of the observers. By the second it must recover.
3. As in 1, but copies of the volumes from t then start within reach of the observers, with the originals stopped or still cut off.

The copies and the observers have the same bytes and receive the same messages in runs 2 and 3, so the copies recover without the write. The originals cannot tell 3 from 1, so they serve on. A witness is copied with the others.
One of the assumptions has to go. Without the first, the outage of one group stops the other in a cluster of two. Without the second, every power cut needs an operator.

A second reading found no fault in this proof. It did refute that only a partition lets copies through: so does an election of the originals.

## Addresses and timeouts

Answers also carry [addresses](bugs/observers-at-new-addresses-block-recovery.md). They are hints: the handshake checks the name, and the rule above decides whether it counts.
A [longer timeout](bugs/slow-observers-block-recovery.md) keeps no answer beyond its round, so every answer is later than the request.

The simulator's observers are a stand-in without names. In 3,000 seeds in which they also heard the leaders, no recovery was blocked. `ObserverRoundTest` runs the production agents on a virtual clock instead.
