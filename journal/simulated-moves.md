# Slot moves in the simulator

Moves had scripted tests on groups of one replica, and leader kills on real processes. Neither had zombies, rolled-back
volumes or a model that checks every reply, so the seeded simulator got a profile with several groups.

## One model or one per group

One order of all groups' writes would have needed a new checker: the existing one follows a tree of entries, in which each history
commits a path. Each group keeps that checker instead. A leader reports its ownership with each write, and when a release commits, the
model's records and tokens of that slot are set aside until the acquisition commits. A wrong report cannot hide a wrong reply: the target starts
from the model's state at the source, never from what was copied.

A batch of the copy has 128 KiB, more than most simulated stores. `MovePort.getScanBytes` lets a seed lower that to 100 bytes, so that changes interleave with the scan.

## Defects

Counts are of the run that found each.

| Seeds | Defect | Fix |
| --- | --- | --- |
| 1 of 82,000 | **Two owners without any recovery.** `claim-slots` ran by mistake at the target of a move. While its survey waited for one group, the target acquired the slots and passed them on to a group that had already answered. It then adopted them, empty. | A claim fails if the group's own epoch of a slot has changed since it began. |
| 13 of 82,000 | A move, or the change feed, never continued. The leader asked its peers for compacted entries. A replaced member that still ran had the position but not its commit, and never answered, so the result was "retry" and never "compacted". | Only members with a seat are asked. |
| 4 of 82,000 | A `WATCH`, or a transaction of reads, got `MOVED`. The slot arrived, and the next write of the pipeline was executed, an `EXEC` without its watch. | Both count as redirected writes. |
| up to 8 of 82,000 | A token was used again after its window. The slot then moved to a group that still had the first result, and a retry got that. | An imported result precedes the stored one. |
| 9 of 600 | After `force-recover`, a read was admitted by the confirmation before that had committed, and read the snapshot before it. `KEYS` showed keys of another group. | A request checks the confirmation in its own snapshot. |
| 2 of 82,000 | A version repeated after `force-recover`. An import had raised the counter to another group's, the recovery lost that entry, and a later import raised it to the same value. | A confirmation continues a random 2^36 to 2^37 above every group's counter. A new range for each would use up the 128 ranges in one restore of a large site. |
| 3 of 1,239, with the next two | A recovered group gave up its slots to a claim in progress, which then failed. | It surveys again until the claim has ended. |
| | A release whose target had lost the import stayed forever, also after other groups had adopted the slots. | The source drops its rows once the slots have other owners. |
| | An incomplete import was kept as "the only copy". With a release at another group, each refused the other's claim. | Only a complete import is kept. |
| 6 of 121,562 | Unrelated to moves: a standby asked for a handover with a pre-vote after it had opened a new generation for a recovery. | The request has the conditions of a campaign. `RECOVER_UNDER_DELAYED_LEADER` showed it in one of four seeds. |

## False alarms

- The simulator's own writes past the request path had the store's format, which can be older than the log's. A copy cannot decode them.
- Version order was compared by ordinals, which go back in a forced history and then travel with a move. With several groups and
  a forced history, only uniqueness is checked now.
- Once both uses of a token are past their windows, a former owner may still answer with the older result. The model allows that.
- The operator forced a recovery from a log before format 4, which gave a slot two owners. Only the command line refuses that, not the core.

## Mutants

Seeds of 200 that failed with each:

| Mutant | Seeds |
| --- | --- |
| Acquire before the release commits | 118 |
| Release on the ready of an earlier freeze | 56 |
| Ownership checked only on arrival, for a read; for a write | 78; 39 |
| Opaque tokens; sequenced tokens; the version counter left behind | 29; 45; 95 |
| Drop before acquire | 16 |
| A step reported before it commits | 8 |
| Deletions not copied; a batch taken at any position | 79; 16 |
| `WATCH` ignores a move | 5 |
| A forced history does not confirm its slots | 11 |
| The feed shows moved rows | 29 |
| Expired keys are not deleted before the freeze | 2 |

The last one took 130 s to expose in the test, and is left to `SlotMoveTest`.

## A second reading of those checks

- Uniqueness alone was weaker than the promise: one forced history turned the order check off for every slot of the run. Each version now
  links to its slot's preceding write, through moves and histories, and must exceed it. That replaces the ordinals.
- The older token result is allowed only after the newer use's window, when nothing is promised.
- `EXECABORT` follows a `MOVED` inside `MULTI`, and a redirection stops only the writes to its slot. Runs with one group have no such exception.
- The command line of 0.1.0, or a plain HTTP request, could force a log from before format 4. A replica now refuses that unless the sender
  states that it has asked the other groups, and a complete import there counts as a move. Confirming in the server was rejected: those formats
  cannot store the state, and groups on 0.1.0 cannot answer. Confirming at `finalize-upgrade` would come after the damage. Gossip's hints can be stale either way.

## The feed after a forced recovery

The seeds that lose entries first had no feed, so `FeedRecoveryTest` covers two silent stalls. A handoff stayed `pending` if the target had lost its import; an import
commits before its release, so its absence proves the loss. A consumer also waited for the release of adopted slots, which does not exist; an adoption's epoch is now a
multiple of 2^32, by which a stream recognizes it. Both get `CURSORINVALID`.

Half of those seeds now have a feed consumer, which found [a copy of unconfirmed slots](bugs/feed-copies-unconfirmed-slots.md). After that fix, 8,920 seeds with both a consumer and entry loss enabled had no failure.
The mutant `MOVE_FEED_CONTINUES_AFTER_LOST_ENTRIES` shows that a silent gap is detected. The consumer's random restarts now end with the load, but still hide most stalls:
mutants for the two above were not detected quickly enough for CI, and were dropped.
