# One lost group blocks moves, replacements and ballots of others

**Found by** an independent test of moves under faults, and by the design of ballots.

**How it shows.** A group that observed a move's source lost its majority just after the release. The slots had no owner until it returned, although source and target were healthy. `status` blamed their network. Likewise a force-recovered group holds all requests while any other group is lost.

**Cause.** The target acquires only after a sync of the release, and a sync needs a majority of every observer group. A ballot needs the report of every group.

**Open.** No fix has been tried yet. Syncs and fetches could each take majorities of two of the three observer groups. No safe ballot without a group is known, since that group may own any slot.

**Test.** `ObserverOutageTest.syncGoesOnWithoutOneOfThreeObserverGroups` and `BallotTest.forcedGroupServesWhileAnotherGroupIsLost` are expected to fail.
