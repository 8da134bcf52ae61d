# One lost group blocks moves, replacements and ballots of others

**Found by** an independent test of moves under faults, and by the design of ballots.

**How it shows.** A group that observed a move's source lost its majority just after the release. The slots had no owner until it returned, although source and target were healthy. `status` blamed their network. Likewise a force-recovered group holds all requests while any other group is lost.

**Cause.** The target acquires only after a sync of the release, and a sync needs a majority of every observer group. A ballot needs the report of every group.

**Fix.** From group format 7 on, a sync needs majorities of two of the group's three initial observer groups, and so does every recovery. [The argument](../observer-rounds.md#quorums) covers changes of the group list. A leader whose sync has no quorum reports the silent observers as a fault.

**Cost.** A recovery waits if two observer groups have lost their majorities, even if eight of the fifteen processes run.

**Open: changed observers.** A group that was created among fewer than four, or has lost an observer to `remove-group`, still syncs at every observer group. A coordinator on old volumes with an old file may read from any one of the earlier ones.
Two of the present three would need each watermark to name its observers, and a joint sync at each change. That changes the watermark file, and was not built.

**Open: ballots.** A forced group may have lost a release to any group, and an observer knows only the position of that entry. If the lost group got the slots, its volumes may return and serve them.
A ballot without it would therefore need that group to be fenced, which is what its rebuild does.

**Tests.** `ObserverOutageTest` and `ObserversTest`. `syncGoesOnWithoutOneOfThreeObserverGroupsAfterAGrowth` and `BallotTest.forcedGroupServesWhileAnotherGroupIsLost` are expected to fail.
