# Outside evidence in a recovery

## The problem

Three faults were reproduced on 4e782122 with real processes or in the simulator.

1. A write was on A, B and C while the witness was `ABSENT`. B and C came back rolled back, and A on an empty volume, its own being intact and detached. The group lost the write with three of five disks intact.
2. A group on old copies served after 5 s if its neighbors had not started.
3. It served on after those neighbors and the witness had started, and `status --check` passed.

## Empty volumes

| Option | Result |
| --- | --- |
| Every empty volume needs a declaration | Closes the case of a rolled-back witness too, but each wipe that meets a cold restart needs an operator. Not built. |
| A matching witness voter vouches for any number of members | Unsafe. The witness learns lazily of a write that four data members have. With two of those empty and two rolled back, it is lost although three disks are intact. This is the mutant `WITNESS_VOUCHES_FOR_EVERY_VOLUME`. |
| **One member for each witness** | Chosen. It is the arithmetic of the stand-in for a silent member, without `trust_witness`, since an empty volume is usually a destroyed one. |
| Watermarks vouch | They are a second old, so they rule out nothing. |

Random faults did not expose the mutant `EMPTY_VOLUME_PROVES_LOSS` in 2,000 seeds, so only its scenario guards this rule.

`declare-lost` refused a member that was running. It now asks whether the process has the declared generation or is admitted.

What it costs:

| Where | Cost |
| --- | --- |
| Random seeds | 155 of 842 needed a declaration after the faults. They wipe and roll back far more often than a site, and some have no witness. |
| A power cut that destroys 1% of the volumes, whose members start on empty ones (computed) | With a witness, 0.15% of the groups need a declaration: two of six volumes are gone. Without one, 4.9% do. Before, none did. |
| The availability model | Nothing: it destroys no volume. |
| The fake scheduler | Nothing: a round has one fault for each group, so a wipe never meets a recovery. `ColdRestartTest` does both at once, and needs a declaration only without a witness. |
| A corrupt volume that was set aside | It counts as empty, although it shows that it was the member's own. Keeping that fact was not tried. |

## Observers

The 15 neighbors were seats drawn from the whole cluster. With a third of them in each zone on average, eight or more are in one given zone for 8.8% of the groups (binomial).
Waiting for their majority would have blocked those groups' recoveries in every zone outage. Observers are therefore three whole groups: placement leaves three of each five outside any zone.
With up to four groups the set is unchanged. `ObserversTest` checks that the links still connect all replicas, for 2 to 100 groups.

A first draft synced at a majority of the 15. That does not survive a change of the set: after a growth from two groups to four, the ten new observers are a majority that has never heard of the position.
Copying the records first needs a protocol of its own. Instead, a sync reaches a majority of *each* group, and a recovery includes a majority of one of the oldest. The price is that a lost observer group blocks syncs until its processes start on empty volumes.

The witness is not counted in that majority. With one group it would be the only observer, and one process would block five intact volumes. The 3 s wait for it stays: it claims nothing, but turns most late proofs into refusals.
Two witnesses can be awaited without a timeout, since either has every write that is on only three members.

## Late evidence

| Option | Result |
| --- | --- |
| Compare terms and indexes | Misses the most natural case. Copy the stopped volumes, restart, write, and return to the copies: both logs recover in the same term at the same index. The new log's watermarks also overwrite the old one's. |
| Recoveries skip a large random number of terms | Needs no new field, but the observers still overwrite the evidence, and terms become unreadable. Not built. |
| The leader confirms a read, and then demands that its log has the position | Sound, but the witness has been overwritten by then, and a follower's evidence must be relayed. Not built. |
| **Every position names its last recovery, and every store lists all** | Chosen. The comparison needs no round trip, and the same code checks witnesses, observers, returning volumes and snapshots. |

Wrong guesses:

- The stop was to be a log entry. But the group must also stop without a leader, so each data member saves it with its term and vote.
- A late witness with a membership of a later term and index does not cause a stop. The members take it for one that supersedes them, and exit. Their next recovery refuses, but forgot that in a restart of all, so the coordinator now saves the witness's position.
- An observer's position of a later term and index contradicts nothing, since a deposed leader sees the same. The member adopts that term, and the next leader's log then decides.
- **The first version stopped healthy groups**, in 4 of about 32,000 seeds, of which three were replayed. An independent test did the same with partitions of real processes. It compared evidence with a member's whole log if the evidence was of no later term, since "a leader has all committed entries of earlier terms". But an entry of term 5 can commit in term 7, after a leader of term 6 that lacked it (figure 8 of the Raft paper). That explains two of the seeds. Only a witness's position is now compared with uncommitted entries.
  In the third, one of two trusted witnesses held a position that had never committed, and the other had stood in for its last holder. `FalseDivergenceTest` has both traces.
- A lineage first kept only the term of its last recovery, as the earlier list did, and so knew nothing before its first one. `LogPrefixTest`, which compares random forked logs, found forks that this missed. It now keeps the term up to which recoveries are unlisted.

The full list of recoveries is in a row of its own, at 24 bytes each, because every batch rewrites the applied state. A volume with committed entries that the group lacked used to be refused while the group served on. That is proof of a loss too, so it now stops the group.
A member no longer deletes its store for space without a leader, since nobody has compared its log then. Listing the recoveries in the image's manifest would allow that again.

## Zone outages

A group with one zone down has no spare voter. One restart then needed a recovery, which waited for the silent members until the absence timeout of 5 minutes had made them `ABSENT`.
They now become so after 3 s if no spare voter remains. In the availability model, the row "a crash during an outage" fell from 3.7 s a year to 0.0.

The published figure for power cuts with two trusted witnesses was 0.2 s, and is now 2.2 s. By computation, 0.2 s of that is the new wait for one of two witnesses.
The rest is probably older: with a member and a witness down, two waits of 3 s outlast the model's window of 5 s. That was not checked on the earlier build.

Still open: a group with three data members and its witness stalls while the witness restarts. Demoting the witness takes four data voters. A step that the witness itself acknowledges would avoid that.
Going from voter to absent in one entry is unsafe: a later leader that has the entry could commit on three members while the witness still vouches for the membership before it.
It would take a new role, a witness that votes but vouches for nothing, in the log, on the wire and in the recovery's rules. A recovery [now does it](witness-removal.md) without one, after the witness delay.

`ZoneOutageRollTest` pauses one zone of two groups, and then restarts every other process in turn under checked load. One run each, on four cores of a busy machine, with no failed request and no violation:

| Lost zone | Longest write stall at the loss | In the roll |
| --- | --- | --- |
| One replica and the witness | 84 ms | 121 ms |
| Two replicas | 457 ms | 2,604 ms |
| The other two replicas | 463 ms | 2,571 ms |

The target of 1 s holds for the loss, and for the roll only where four replicas remain. With three, no protocol can commit while one restarts, so the stall is a process's start and a recovery. `rolling-restart` waits instead.

Most of those 2.6 s was needless. Each recovery extends the timeouts for 30 s, and the leader kept its term for that extension although a voter's connection had closed. The next recovery waited for it.
It now steps down at once. In the simulator, from a process's start to the recovery's membership took 806 to 1,010 ms from the second restart on, and now takes 8 to 19 ms.

Native servers then still stalled for 1,654 and 1,637 ms. The lost zone also holds observers, and the recovery gave those 1.5 s after a majority had answered, which the simulator did not model.
That wait looks for a rollback. But if every quorum contains a process that is still proven, every commit is in the memory of a running process. Such a recovery now needs only the majority.
The two rolls then stalled for 240 and 202 ms, in one run each on four cores of a busy machine. That is about a restart, so the witness's new role was still not built.

A zone that fails while a third member restarts still stops its group until the zone returns. [A planned stop now waits](zone-loss-during-restart.md), which leaves a shorter interval. Two shortcuts were rejected by argument:

| Shortcut | Why it is unsafe |
| --- | --- |
| The returned member counts before its admission has committed | A recovery from the earlier membership does not wait for an absent member. With the other two rolled back and the witness down, it loses the write although three disks are intact. |
| Proven voters in every quorum recover without the silent members | They may be zombies whose clones have recovered with those members. |

The 3 s also applied to members that answered but had stalled volumes. A busy disk thus cost two members their votes, and the group stopped when two others were killed. Such members now get 30 s.
The price is that a crash within 30 s of two disks that hang for good stops the group until `declare-lost`. A planned restart waits, since there is no spare voter.

## A second reading of the limits

A model that wrote none of the code tried to refute the limits in the guarantees, by argument only. It could not refute the lost tail or the wrong clocks, nor the first two
cases in a cluster of one group. With several groups, confirming each read and write at the observers would prevent those two, without clocks, so "no protocol can" was too strong.
The vouching witness is a choice for availability: three of five data disks are intact in that case, and a group without a witness would wait and lose nothing.
