# One ballot instead of claims and disputes

## Problem

After `force-recover`, a group surveyed the others by itself, and `claim-slots --lost-group` let the operator skip one. A skipped group could return, so a slot could have two owners.
Gossip, five metadata rows, a file on every volume and five fields packed into the epoch then tried to find, hold and resolve such disputes. Each of about 40 entries in `bugs/`
added a special case, and five stayed open. All had one cause: a group that had not answered was assumed to be dead.

## Options

| Option | Result |
| --- | --- |
| More cases in the old design | [Cannot be complete](bugs/lost-group-returns.md): a skipped group's bytes equal those of a group that must serve. |
| A directory group that stores the owners | Not built. Off the start-up path it stops no returned group. On it, the whole site depends on one group, whose own forced recovery needs a survey again. |
| **Never skip a group.** Rebuild a lost one under its own id, and assign the slots by a ballot in all groups | Chosen. The old volumes are then just an ancestor history, which the consensus layer refuses anyway. |

## Safety argument

Terms: a group is *confirmed* if its history is the initial or a restored one, or has committed an assignment. Only confirmed groups serve.

Assumptions:

1. A group has one history that commits, and a state that it has synced at its observers is lost only by a forced recovery. This fails if the operator forces a group whose quorum still runs behind a partition.
2. A confirmed group with an assignment is among those that the coordinator's file names, or else that file is current.

**No slot has two confirmed owners.** A confirmed group gains a slot in two ways.

- *By a move.* The source has committed and synced its release first. If the source is forced afterwards, it is unconfirmed. An assignment ends every import and undecided export of its group, and a target refuses an import
  with an earlier ballot's number, so no delayed message revives one.
- *By an assignment of ballot n.* Every group answered `LOCK`, and then `VERIFY`, in one history and with the lock of n. So between those phases all were locked at once. A locked group neither releases nor acquires,
  so the reports are a consistent cut. The function gives no slot of a confirmed group to another, and each slot to one group, so any subset of the assignments keeps the claim.
  Groups that have theirs move only their own slots. Any other ballot that assigns anything must lock every group. If it does so later, each group has either taken n's assignment, and reports it, or rejects it from then on.
  If it did so earlier, n's locks reject its assignments. A forced group forgets its lock, but the assignment names the history.

**Every group that can own slots takes part.** A ballot's locks carry its list, so all logs have an added group before any assignment. A source exports only to a group in its list. A group leaves the list only in an
assignment that gives it nothing. A confirmed group was locked by every ballot since its first, so its list is complete. An unconfirmed group's list can only add groups.

**No write is lost outside the forced groups.** A confirmed owner keeps its rows. A source keeps released rows until the target has synced its acquisition, or until a ballot has chosen a copy with at least their epoch.

**Versions rise.** `VERIFY` stores the floor in every log before any assignment. It exceeds all reported versions and floors by 2^40 to 2^41. A lost owner's versions started at a floor, or at a version that it had imported from a
group that reports or had a floor, or in the range of its history, which its successor's range follows.

## What the first design got wrong

| Draft | Counterexample | Change |
| --- | --- | --- |
| One round of locks | A coordinator locks X and pauses. X is forced, and a ballot with a *lower* number confirms it, which X can accept because it has forgotten the lock. Y releases a slot to X. The first coordinator resumes, locks Y, finds no owner in X's old report, and gives Y its released rows back. | The `VERIFY` phase. `BallotTest.coordinatorNoticesThatAForcedRecoveryHasErasedItsLock` |
| The floor travels with the assignment | Only X gets it, serves above it and is lost. No log has the floor. | It travels with `VERIFY`, and so does the list. |
| The copy with the highest epoch wins | A complete import has a higher epoch than its source, which may have thawed and served since. | An import counts only if the source's log lacks the freeze. An unconfirmed source therefore keeps its export under the lock. |
| A move's epoch is one above that of its slots | An aborted move of several slots outranks a later move of one. | It is one above all epochs of the source. |
| Sync only after the release | A stopped observer group, which is neither source nor target, makes the released slots unavailable. | The source also syncs before it freezes. |
| An assignment ends all moves | Found by `RandomBallotsTest`: only the source gets it and deletes its released rows, and the target is then forced. | The source of a move in transit keeps it, and waits for the target's answer as usual. |
| `force-recover` skips the ballot if `status` shows no unconfirmed group | Found by `CorruptRecoverySourceTest`: a new leader showed its ancestor's ownership until its first entry was applied. | It reports none until then. |
| Set the losing copies aside as files | A new file format, for rows that are an ancestor of the winner's or whose loss `force-recover` has accepted | They are deleted. Only the disputes of release 0.2.0 need the operator's choice. |
| The floor starts the next range of versions | 128 ballots would pass 2^53. | A gap, which allows about 5,000. |
| An assignment lists ranges and their new owners | Scattered slots exceed the HTTP limit of 16 KiB. | A bitmap of 2 KiB. A group forgets the slots that it loses, and redirects by gossip. |

## Costs

- A recovered group waits for every other group, where `--lost-group` could skip one. The remedy is one `force-recover --empty` of that group.
- A cluster of one group needs the ballot too. One rule was worth more than the exception, which [had been wrong](bugs/grown-cluster-skips-confirmation.md) for a cluster that had grown.
- A ballot aborts undecided moves, and an interrupted one leaves the groups locked until `assign-slots`.
- A move waits for three syncs at observers, one of them while its slots are unavailable.
- A source keeps only 16 aborts. If it has aborted more while the target was unreachable, and is then forced, the target's older import can win. That loses writes of the forced group only.

## Checks

All on a machine with a load of 50 to 280 on 32 cores, so no time was measured.

- `RandomBallotsTest` runs the production movers on one replica per group, with forced recoveries from any earlier log, additions, removals, and interleaved coordinators. Seeds 0 to 2,999 pass.
  It found one bug, in the table above.
- The profile `SLOT_MOVES` adds consensus, disks and the check of linearizability. 550 seeds passed while it was written. Failures in other runs had two causes, both in the operator's model. One shows what the second assumption costs:
  a file that names only group 0, and a log of group 0 from before the first ballot, give two owners. The command additionally asks every leader for the groups that gossip has named, which the simulator does not model.
- On real processes, `SlotBallotTest` loses two groups at once and forces a grown cluster with outdated files, and `EarlierDisputeTest` starts from a dispute of release 0.2.0.

| Mutant | `SLOT_MOVES` | Applied by hand to the tests of `records` |
| --- | --- | --- |
| The function ignores released rows | Seed 66 | Not run |
| A forced history starts confirmed | Seed 24 | Not run |
| A locked group moves slots | No second owner in 411 seeds; one broke the feed | `RandomBallotsTest` and three of `BallotTest` fail |
| An assignment of any ballot is accepted | Missed in 389 seeds | `RandomBallotsTest` fails |
| An assignment for any history is accepted | Not run | One of `BallotTest` fails |
| The floor is not applied | Missed in 426 seeds | `RandomBallotsTest` and two of `SlotRecoveryTest` fail |
| No `VERIFY` phase | Not run | One of `BallotTest` fails |
| The function ignores unconfirmed owners | Not run | **Missed** by the 200 seeds of `RandomBallotsTest`, although it requires that a recovery from a complete log loses nothing. Probably such slots mostly go "empty" to the same group, which keeps its rows. `AssignmentFunctionTest` fails. |

A simulated seed has about two ballots, too few for their races. `BallotMutationTest` therefore runs the mutants of the lock, the assignment's ballot, the floor
and the unconfirmed owners against up to 3,000 seeds of `RandomBallotsTest`, which catch all four.
