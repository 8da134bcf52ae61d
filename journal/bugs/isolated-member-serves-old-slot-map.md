# A member that was cut off from its peers kept serving its old slot map

**Found by** an independent test of the clients.

**How it showed.** A follower lost its peer links, and an empty group then got slots. New redis-py clients with that follower as their first seed scanned 137 of 200 keys, without an error.
A restarted member also served the layout's initial map for 12 to 14 ms.

**Cause.** `CLUSTER SLOTS`, `SHARDS` and `NODES` were answered from the views in memory, however old or incomplete.

**Fix.** They get `NOTAPPLIED` while `Topology.isSlotMapUnconfirmed`: the replica knows no leader and has received no gossip since its start or for 12 s (heartbeats are 10 s apart),
it started under 1 s ago and lacks a group's view, or its gossip timer has resumed under 1 s ago after a gap of over 3 s. A cluster of one group is exempt. Requiring a leader or all views at all times would keep clients from connecting during a cold start, or while one group is down.

**Cost.** A client cannot connect if all its seeds are in that state: for up to 1 s longer in a cold start (0.36 s in one run with three groups), or while its seed is the only running process.

**Open.** The old map is still served in the first 12 s of an isolation, between the end of a shorter pause and the next views, and by replicas that are cut off together.
A shorter timeout would not close the first gap, since views arrive after the move; only a move that waits for every replica would.
A whole group behind a partition cannot tell that from an outage of the others, in which it must serve. Leaderless minorities of several groups could, if gossip carried the time since the last contact with any leader; that protocol change was not tried.
After a cold start, a map lacks a move between two other groups until one of them has a leader. Commands with a key are redirected in all these cases; the others can [omit a group](keyless-commands-omit-a-group.md).

**Tests.** `GossipContactTest`. Its `withholdsTheMapWhileIsolatedTogetherWithANeighbor`, `withholdsTheMapAfterAShortPause`, `withholdsTheMapFromTheStartOfAnIsolation` and `mapOfAColdStartHasAMoveBetweenGroupsWithoutLeaders` are expected to fail.
