# The shape of the consensus core

## Problem

The core has to run under a simulator and a server, cover seven rules, and not grow into one giant
central class, as the cores of etcd, Kafka, TigerBeetle and Aeron all did.

## Options

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Output | A `Ready` value as in etcd; ports with ordered callbacks | Ports. A reply rides on `runWhenDurable`, so it cannot leave before its write, and neither host repeats ordering rules. |
| When to decide | Evaluate everything on each event; a fixed tick; reviews on demand | Reviews. Recovery and membership code can then use streams and be read as a specification, and a request pays only for commit, send and apply. |
| Whom to address | Names; processes | Processes. Zombies and clones share a name, and both a leader and a coordinator must talk to all of them. |
| Probe | A request and reply per attempt; reports pushed on change | Pushed reports, with one probe just before Prepare. A Prepare unproves its participants, so it should not start for a member that has just paused. |
| Log copy in a recovery | A suffix-exchange protocol; a snapshot plus the log after it | The second. It is slower for a large group, but it is rare, and it shares the atomic install with snapshots. |
| Apply | Up to the commit index; up to the locally durable index too | Both bounds. Otherwise a flushed store can be ahead of the log after a crash, which is one more start-up case. |
| A stall | Count it as elapsed time; freeze the timers | Freeze. A host that stalls all of its processes should not cause an election. The check-in covers the case where the others moved on. |
| Mutation switches | Flags in the core; patching source text in a test | Patching, so that the shipped core has none. |

These were decided by argument before any code ran. No alternative was built or timed.

## Refinements of the original rules

1. **A placeholder commits nothing.** The original let it acknowledge M. With two placeholders, one
   disk could then commit, and so apply, everything before M. Now it only unlocks the next entry.
2. **An unheard witness may be a placeholder** when all data members have reported. Without that, a
   group whose K has three data voters and a witness could not recover with the witness down, even
   with all five data members up. **This was unsafe and is gone**: see
   [simulation-findings.md](simulation-findings.md#an-unheard-witness-as-a-placeholder).
3. **A non-voter's volume also matches by the seat's last voter generation.** A leader can register a
   clone that is then discarded; the intact original no longer matched. Nothing that a learner
   acknowledged was counted, so the original is as good. Voters keep the strict test.
4. **`declare-lost` needs a majority of holders**, and names a generation. That was meant to stop a
   rolled-back volume from reviving a declaration. It did not: see
   [supersession-and-declarations.md](supersession-and-declarations.md).
5. **The intent to force a recovery is not persisted**, for the same reason. A rerun makes one more
   history.
6. **A witness that is ahead of all five data logs acts as a watermark.** Within the fault bound that
   cannot happen, so refusing costs nothing there.
7. **"Admitted" means that the process knows it.** A process that does not know cannot report it, so
   the fault bound has to count it as damage.

## A wrong guess, caught while writing

A follower was to refuse its volume whenever a leader's entry conflicted with a committed one. But a
follower can get a snapshot from a member that is in a later term, and then hear from the deposed
leader. It now refuses only if the leader claims to have committed the conflicting entry too.

## A recovery that excluded a current voter

On real machines, two voters of five needed a 19 GB snapshot when power was lost. The up-to-date
voter E started after the witness delay, so the group recovered without it. M then needed one of the
two lagging voters, and E could not be admitted before M committed: 285 s without service.

The leader now steps down once M has been uncommitted for the witness delay, if all of these hold:

| Condition | What it prevents |
| --- | --- |
| A voter's seat has no live process, and a responsive process on a matching volume has stored M. | A loop: the next recovery gives that process the seat. Zombies and refused, empty or lagging volumes do not qualify. |
| With such processes, M would have a quorum. | A second recovery that waits for the same snapshots. |
| The current reports suffice for a recovery. | Replacing a slow commit by an unbounded wait for a member that has failed since. |

Admitting E in an entry after the uncommitted M was not tried, since it would change rule 2; stepping
down needs no new safety argument. The scenario `RESTART_CURRENT_VOTER_LATE` fails without the change.
