# During the upgrade, a member with another `groups` served foreign slots

**Found by** an independent test of upgrades; the manual admitted the gap.

**How it showed.** In a cluster of 0.1.0 with two groups, one member was upgraded with `groups = 3` and became the leader. It answered for slots of the other group, and the key that it stored
then kept every upgraded member from starting.

**Cause.** The handshake of 0.1.0 has no layout, and the other evidence (stored keys, watermarks, views) cannot reveal a larger count.

**Fix.** An upgraded replica asks each data member of 0.1.0 for a gossip digest, whose length is its group count. `LayoutGate` hides that member from the core until the counts are equal. A
replica with the wrong count gets no quorum, as between upgraded processes.

Exiting at a mismatch was rejected: one misconfigured process of 0.1.0 would have ended all its upgraded peers.

**What remains.** A foreign key that an earlier build stored still makes a member exit with code 2 rather than serve.

**Cost.** One more short connection for each link to a replica of 0.1.0, which must be reachable at its address from the upgraded one.

**Test.** `UpgradeWithOtherLayoutTest`.

**Outcome.** A process that does not compare layouts in its handshake can no longer connect, and the first leader replicates the layout. See [the deletion](../older-peers.md).

The test class that is named here was deleted with the [support for peers of 0.1.0](../older-peers.md).
