# A connected Java client cannot load the slot map from the members that it knows

**Found by** an independent test of rolling restarts.

**How it shows.** After a roll to new addresses, every call to a group that the client had not used meanwhile timed out, while those to another group succeeded. And while its only seed was stopped, its first range, search or large call timed out.

**Cause.** Each dispatcher has its own `TopologyLoader`, which asks only the seeds and the members in its own last map. It learns neither the other loaders' members nor the leaders that redirections have named.

**Open.** No fix has been tried yet. All loaders of a client should share their members and the current leaders.

**Tests.** `RejoinClientTest.findsAnIdleGroupAfterAllMembersHaveMoved` and `firstLargeCallDoesNotNeedTheSeed`, expected to fail.
