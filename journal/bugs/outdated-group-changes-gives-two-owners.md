# An outdated group-changes gives a slot two owners

**Found by** independent tests of the operator's tools, in a cluster that had grown from one group.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The first group's machines never got the file. A move succeeded, and a rollback undid its release. | A file with one group has no observers, so every sync and recovery had its quorum at once | No round has a quorum while the applied log, a stored watermark or gossip names a group that the file lacks, and none of the file's observers still exists. The process reports the file. |
| Volumes and files were rolled back together. Both groups served for good. | The group asked nobody for its watermarks | Each replica sends its neighbors the watermarks of their group, so the rule for diverged logs stops it |
| The group was forced with the old files while the other was down. Both served for good. | A forced history outranks every watermark, and the ballot had one group | A leader whose ballot lacks a group that has had slots makes its group unconfirmed, marks its slots as disputed, and adds that group to its list |

A file that has any surviving observer is safe: the senior observers do not depend on later additions, so its quorums intersect those of the current file.

The third rule starts from a gossip view, but the age of that view does not matter. From format 6 on, a ballot lists a group in every log before that group gets a slot, and the limit of the listed ids never falls.
A view in which a group has had slots, of any age, therefore proves that a confirmed log without that id has lost a ballot, or has taken one that omitted an owner.
In the second case, every group of that ballot stops, also one that has lost nothing. The leader repeats the check in log order.
Comparing the slots' epochs was rejected: the two ballots can have the same number, and the outdated one can have the higher.

An independent test of the first fix found two gaps. After a crash, the store has not applied the ballot yet, so a group recovered although its log and its stored watermarks named the other group.
And a stopped group kept the other owner only in its dispute row: after a restart, `assign-slots` with the old files confirmed it again.

**Cost.** The first group of a grown cluster neither recovers nor moves slots without the file. Each link carries one more small message every 5 s. No format or protocol change.

**Open, and impossible.** Until another group reaches it, a group whose volumes and files are all from before the growth serves its old slots. Its machines equal, bit for bit, those of a cluster that has never grown, which must serve.
A mandatory group count for `force-recover` would cover one of the two cases, and only if the operator knows better than the files. Starting with two groups avoids it.

**One outdated machine.** Only a recovery's coordinator asks the observers. With volumes from before the growth, one machine without the file was therefore enough to serve them. On later volumes, such a machine blocked the recovery if it alone had the latest log.
Now each report has the limit of the group ids in its process's file, in peer protocol 5. A member whose file has no observer, and that hears a higher limit, does not coordinate. Another member then copies its log, as from a donor.
A flag for "has observers" was rejected: after a shrink to one group, the outdated file would take precedence, and wait for the removed group. Relaying the observers' answers would have needed a second kind of round.
The mutant is `COORDINATOR_READS_ONLY_OWN_LAYOUT`.

**Logs without a ballot.** `add-groups` and `remove-group` took any confirmed log as proof that an addition was still pending. Before the first ballot, only the source of a move by release 0.2.0 names its target. They now need a log with a ballot, or the logs of all earlier groups.

**Tests.** `OutdatedGroupChangesTest`, which has the open case as an expected failure; `WatermarkSyncTest`; `GossipTest.storedWatermarkNamesAnObserverThatTheLayoutLacks`; `BallotTest.groupThatABallotConfirmedWithoutAnotherOwnerStopsAndKeepsItsCopy`.
