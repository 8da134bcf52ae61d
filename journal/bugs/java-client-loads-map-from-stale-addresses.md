# A connected Java client cannot load the slot map from the members that it knows

**Found by** an independent test of rolling restarts.

**How it shows.** After a roll to new addresses, every call to a group that the client had not used meanwhile timed out, while those to another group succeeded. And while its only seed was stopped, its first range, search or large call timed out.

**Cause.** Each dispatcher has its own `TopologyLoader`, which asks only the seeds and the members in its own last map. It learns neither the other loaders' members nor the leaders that redirections have named.

**Fix.** All loaders of a client or gateway share the members of the latest map, and the last four leaders that any of them has confirmed (`KnownServers`). Each load asks one of each, beside the seeds.

**Cost.** Up to one more connection for each load.

**Tests.** `RejoinClientTest.findsAnIdleGroupAfterAllMembersHaveMoved` and `firstLargeCallDoesNotNeedTheSeed`. As expected failures they waited for 3 s; they now wait for the call's own timeout.
