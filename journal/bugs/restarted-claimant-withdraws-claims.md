# A restarted claimant withdraws its claims while it replays its log

**Found by** an independent test of the stored claims.

**How it shows.** Group 0 took 50,000 writes, claimed slots of the stopped group 1, and overwrote a key. Group 1 returned and refused the slots. Then all of group 0 was killed and restarted.
In 3 of 3 runs, group 1 briefly served the slots. It returned the old value, and acknowledged writes that `--resolve-disputes` deleted.

**Cause.** `GossipAgent.publishView` runs as soon as the core serves, with the applied ownership. During the replay that lacks the claim. The view has the highest version, so it replaces the former view and the stored claims.

**Fix.** Until the leader has applied the entries of all earlier leaders, its view also has the group's stored claims. The view is not delayed, and that of a group without stored claims is unchanged.
A leader can repeat only the claims that it has read from its volume or received by gossip.

**Cost.** A claim that a rollback has lost is withdrawn up to 1 s after the replay.

**Test.** `StoredClaimsTest.leaderKeepsTheClaimWhileItReplaysItsLog`. `replayingLeaderKeepsAClaimThatItHasNotReceived` is expected to fail.

**Outcome.** [Ballots](../slot-ballots.md) have replaced claims, and the code and tests named above are deleted. Gossip no longer decides who may serve.
