# Misplaced volumes in a recovery

## The problem

An independent check of release 0.1.0 lost about 55 acknowledged writes with three of five disks intact. The writes
were on A, B, C and D. C and D were rolled back, and A and B got each other's volumes of 250 MB. A refused process
reported at once, like an empty volume, while its donor appeared only after it had verified the whole store. The
recovery finished in between.

## Why the tests missed it

- **Ten million seeds.** `FaultBound` had been written from the protocol's rules, not from P1, and counted both
  members of a swap as damaged. The injector therefore added no rollback to a swap within the bound, and a seed without
  a limit ended as `BEYOND_FAULT_BOUND` just before the wrong answer. The simulated donor was also better than the real
  one: it started in the same instant as the refused core, and vanished when anybody locked the volume.
- **The audit** took its faults from the documented bound, which had the same definition. It swapped volumes, and it
  rolled volumes back, but never both.
- **`ServerProcessTest`** did both, but waited for `LOG_OFFERED` before it started the other members. The test
  had ordered the race away.

The lesson is that a checker's excuses need the same review as its invariants, and must come from the promise.

## The simulator first

A volume on the wrong member is no longer damage. Verification takes 1 ms to 2 s under the lock, a donor notices a change
only when it reads again, and it can belong to another group. With the old rule (commit 4e8e267), 47 of seeds 0 to 9,999
failed, first 585, 1150, 1319, 1512 and 1572: 41 lost a write, 3 had two leaders in a term, and 3 committed
different entries. With the new rule (6ff2834), none of seeds 1,000,000 to 1,299,999 failed. About 6% of them recover through a donor.

Both cases of `MisplacedVolumesTest` answered nil for an acknowledged key on release 0.1.0, in two runs of two.

## Options

| Option | Result |
| --- | --- |
| Delay the refused report until its own donor is ready | Not built. It covers a swap within a group, but not a volume that went to a slow process of another group, or to none. |
| Never count a refused process | Not built. It is safe, but two swapped volumes would stop every cold restart until an operator acts. |
| Count it with a matching donor, which confirms during Prepare | Chosen. [protocol.md](../docs/protocol.md#misplaced-volumes) has the rules. |

The confirmation is an ordinary Prepare and Promise, in which a reread of the volume replaces the sync. So there is no new
message, and a donor with a hung disk reports itself as stalled like any member. A donor starts from the identity
and the newest log segment, before the verification, so a coordinator of 0.1.0 also sees its log sooner.

## What the plan lacked

**Placeholders.** A placeholder counts as holding M. That was sound while its member was damaged by definition. Now take a
group of three with C absent and A's volume donated. B and C recover through a placeholder for A, promote C and write. A
gets its volume back, B is rolled back, and the two recover under the old membership without C. One damaged disk has
lost a write. This was found by reading the rule, and `DONATE_VOTER_BESIDE_ABSENT_MEMBER` confirms it. A donated seat is now never a
placeholder. The cost: with one volume misplaced, one empty and the witness down, a group waits until either is back.

**Copies.** A donor of a copy vouches for a member as a clone does. No rule can tell, so the bound counts the owner.

**A wrong guess about a mutant.** Removing only the wait for a verification lost nothing in its scenario: the early donor
already shows the better log, and the coordinator copies it. The wait matters when the donor's own report is late. The mutant now
hides unverified donors too.

## Which entries to set aside

Keeping every truncated suffix would leave a directory after many ordinary elections. An election starts its term with a
data entry and a recovery with a membership, so a follower can tell them apart without a format change. If the
conflicting entry is a recovery's, that recovery did not see this log, which would have been the better one. It happens in about 2% of the
seeds. After the leader has compacted that entry, a follower cannot tell a conflict from a lag. Closing that gap needs
the recovery's position in the membership, which is a change of the log format, and was not made.

## A side finding

One more random draw per process made `SlowQuorumTest` fail: a leader that sends but does not receive was replaced
after 522 ms, against a limit of 500. More than a tenth of 200 seeds were over the limit (median 479 ms, maximum 556 ms). The
former leader kept asking for pre-votes, and each grant postponed the other candidates. It now campaigns only if it has
heard a peer: median 398 ms, maximum 423 ms. The test is unchanged.

A stand-in came next: set the unknown suffix aside if a majority of the seats has new generations. A rolling restart does that too, so a member that was down for a night
left a directory and a warning. The recovery's term need not be in the log, though. Every store derives it while it applies, and from format 4 keeps it in
its applied-state row, which a snapshot carries. That row is in the digest, so under an older format the term is that of the last entry, on every replica and whatever its restarts.

The copy's space is reserved before the download. Reserving the segments that hold the unapplied entries was too much: in three small-disk scenarios the
snapshot no longer fitted. The receiver now reads those entries and sums their sizes, and only if the image ends in another term.
