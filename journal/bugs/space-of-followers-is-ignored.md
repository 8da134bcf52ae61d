# A leader ignored the free space of its followers

**Found by** a review of the known limits.

**How it showed.** A leader with free space accepted writes until the smaller volumes of a majority were full. A move was accepted although a stopped replica of its target had no room for it.

**Cause.** The leader asked the others only while it was short itself, and a move counted only those that answered.

**Fix.** A leader asks its followers before writes of 1 GiB/s could have used up a majority's spare space, and at least every five minutes. It refuses growth if the members without their reserve leave no majority.
From peer protocol 5 on, the answer has the volume's size, so a small volume gets a small reserve. The request carries the leader's last reports, so its successor knows them too, and a move uses them for the members that are stopped.

**Cost.** One small request to each follower at that interval, on a connection of its own: every 10 s with 10 GiB to spare. A move into a group whose stopped member was last short of space is refused until that member has returned or has been replaced.
The reports are only in memory, so a group that restarts without a member knows nothing of it. Nor does one whose member stops before the first request, which follows an election within 5 s.

**Tests.** `SpaceGuardTest.refusesGrowthIfTheMembersWithSpaceAreNoMajority` and `PromiseConflictsTest.moveIsRefusedIfAStoppedReplicaOfItsTargetLacksSpace`.
The remainder has no test: a group of three does not restart without that member, and a small volume needs a mount.
