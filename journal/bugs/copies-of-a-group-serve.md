# Copies of a whole group serve old data

**Found by** the project's own analysis, and reproduced in the simulator. **Open, apart from a part of the third way.**

**How it shows.** In three ways, each beyond the fault bound:

1. Copies of the volumes of every member that a recovery waits for start behind a partition, and serve beside the live group.
2. All volumes are rolled back, and the group has no neighbor, or its neighbors start more than 5 s later.
3. A member that still serves behind a partition is declared lost, and another starts on a clone.

**Why no protocol prevents it.** Each case has a twin run that is within the bound and must recover, and in which the recovering processes have the same bytes and receive the same messages.

1. In the twin, the site lost power when the copies were taken, and these are the originals.
2. The same. Only state outside the group differs, and a cold start must not wait for other groups without a limit, or two groups would wait for each other whenever one is gone.
3. In the twin, the declared member's machine is destroyed, and the clone is the original after a power cut.

Telling them apart needs state that a copy cannot carry, such as a hardware counter or a central service, and the design has neither.

**A second reading** tried to refute these arguments.

1. It holds for a single group. With other groups it holds only because a cold start may go without them: copies that can reach no neighbor could be made to wait.
2. It holds without neighbors. For late neighbors the reason given is wrong: a neighbor answers without a leader, so no two groups would wait for each other. It is a choice, that intact volumes
   recover while the rest of the cluster is down. A rollback within 6 s of the last write would pass even with the wait.
3. Refuted for a cluster of several groups, since a declaration is visible damage. The recovery now waits for the other groups, and refuses if their watermark is later.
   It holds for a single group, and while the serving side has committed nothing that the reachable neighbors know of.

**An attempt with inode numbers** ran on real processes, and was removed. A volume recorded the inode number of `identity-a`. If that differed at a start, it kept its log but gave up its generations.
A group of three without a witness or neighbor was killed, and started again:

| All volumes | Without the check | With it |
| --- | --- | --- |
| Replaced by older copies from `cp -a` | Serves the old value | Refuses |
| Moved with `cp -a` while stopped, so that nothing is lost | Serves the latest value | Refuses, as after a lost majority |
| Overwritten by older copies, which keeps the inode numbers | Not run | Serves the old value |

So it detects one kind of copy, and takes a complete move for damage. A block-level snapshot keeps the inode numbers too.
Of 30 fault tests that were run, both cases of `MisplacedVolumesTest` failed: with two recent copies and three intact volumes, of which one or two were misplaced, the group no longer recovered.
This shows that this design fails, not that every use of inode numbers does.

**What is done.** A witness and other groups' watermarks veto an older log whenever they are reachable, and are awaited if a member is damaged. The Java client notices a rollback of what it has seen.
A snapshot [no longer replaces](snapshot-replaces-committed-entries.md) the data of an original that returns.

**Test.** `BeyondFaultBoundTest`, whose three cases with a single group are expected to fail.

**Outcome.** Every recovery now waits for a majority of its observers, which closes the second way and narrows the others. Proof that arrives later stops the group.
The rest is among the [limits](../../docs/guarantees.md#limits). See [outside evidence](../outside-evidence.md).

**Observers that hear a leader.** Copies of an idle group passed the watermarks. A serving leader now tells its three neighbors so each second, and a recovery waits while one of them has heard that within 2.5 s on an open connection.
The leader waits for nothing, so no group's outage stops another. A crash closes the connection, and a leader that stops serving says so at once. Only a leader that falls silent delays a recovery, by 2.5 s and the wait for the next request.
It costs 0.6 messages a second for each replica, in peer protocol 5. The mutant is `OBSERVERS_IGNORE_SERVING_LEADER`. What remains has [no fix that keeps groups independent](../observer-rounds.md#what-observers-cannot-prevent).

**On real processes**, in an independent test with two and four groups, the copies waited for 12 s in each of ten runs; those of release 0.3.0 served. The originals' leader was then killed in eight of them.
In three, the originals stopped soon afterwards. The logs of one were read: the copies had recovered during the election, and both sides had stopped as diverged within 4 s. A planned stop of the leader, run once, let none through.
A recovery beside a paused leader took 1.7 to 4.5 s in 21 runs, where it had taken under 0.5 s. Restarts of a group or of all groups were no slower.
