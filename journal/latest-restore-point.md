# The latest restore point, and backups in the simulator

## The problem

`restore` without `--time` ignored the archive: in a test of the operator's tasks it restored 0 of 100 archived orders, and exited with 0. `--time latest` did not exist, and a refusal named
the end of one group, so three groups took three attempts. None of this code ran in the simulator: it blocked, read real clocks, and compared its states as strings.

## What "latest" means

| Option | Why not, or why |
| --- | --- |
| One time for all groups: the earliest end | Reuses `--time`. But one group that was down for two hours before the site is lost then costs two hours of all 400. It also inherits every refusal for wrong or skewed clocks, in the one situation in which a refusal is worst. |
| Each group to its end, and the target's copy wins | Loses least. The source's store would have to be rewritten, and a release whose acquisition is missing has no copy at all. |
| **Each group to its end, then undo half-archived moves** | Chosen. Every group stays a prefix of its log, which is all that a backup promises too. It needs only the ownership files and no clock. |

`LatestCut` undoes the change with the highest epoch of a slot that has no single owner, until none is left. The backup is exact, so that ends. Undoing an acquisition also loses the target's later writes to its other slots,
but never more than the first option.

The ends are found from the first and the last segment. Reading all would be 5 TB for a day at 60,000 writes of 1 kB a second, on the one machine that runs `restore --no-volumes`.
Damage in between therefore shows only in the replay, as a refusal. Ending there silently was rejected.

## Claims are gone

A claim was only in the claimant's log, so a restore of one group needed every other archive, or `--no-claims-by`. A ballot takes slots only from an unconfirmed history.
An archive that covers a time was confirmed by a quorum of its own history at that time, so the owner's archive suffices. Archives of 0.2.0 lose that check; their stored disputes are still refused.

The group list is not needed for safety either, since a backup ends only when confirmed groups own every slot once. It only says which groups to wait for.

## Rollbacks without further requests

The archiver used to confirm a backup that was ahead of it by a second request on each connection. Two local rules replace that: a reply with every committed entry must reach the backup's index, and the archive must have the backup's mark there.
The second also covers a case that the old code missed by reading: a backup that was copied before a rollback, and completed after the archive had passed its index. The archiver then stayed `current` although no restore could succeed.
A reply to a request without a mark is archived without its time, because the leader could not check it.

## The simulator

The profile `BACKUPS` runs `ArchiveSupervisor`, `GroupArchiver`, `ArchiveResponder`, `BackupPlan` and the package `backup.point` on a simulated disk. Checkpoints are maps in memory, so copying and hashing files, choosing a source and rollbacks of a whole group are left to the other tests.

| Finding | Cause | Fix |
| --- | --- | --- |
| A backup had a forced history as the confirmed owner of its slots. | The store shows a history as unconfirmed only after its first data entry. A leader reports its ownership as current before that. | A copy must have that entry. |
| The checker rejected an archived entry as never committed. | It learned of commits when a member applied them. A leader with a stalled disk serves an entry to the archiver before that. | The checker compares the two in either order. |

In 571 seeds after the ballot had replaced claims, 15,677 accepted restores broke no rule. Four seeds ended early on the invariants of slot ownership.

Ten mutants are found. An eleventh, in which a gap does not ask for a backup, survived 1,000 seeds: the periodic verification finds the gap and asks for one.
