# After a planned leader change, redis-py's next SCAN, KEYS or DBSIZE threw

**Found by** an independent check of users' reports.

**Symptom.** Each client had one exception for each leader change.

**Cause.** The former leader answered with `MOVED`, which redis-py follows by computing a slot from the command's keys. These commands have none.

**Not fixed.** An attempt answered these reads with `ASK`, which redis-py follows by address. The exceptions ended, but 2 of 24 clients then counted 283 of 200 keys. After a `MOVED` for one slot,
the library listed both the former and the new leader as primaries, and summed both answers. Forwarding the read would give it the same two answers. A wrong count is worse than an exception, so the attempt was undone.

A second attempt sent `ASK` only for redis-py's `SCAN`. Six of 8 scans then returned 283 keys for 200, for the same reason, so it was undone too.
`CLUSTERDOWN` would make the blocking client reload its slot map and retry, but by its source the asyncio client then closes all connections and repeats their writes, and both send the same name.

An independent test of the clients later found the same cause in Jedis, whose `scanIteration` visits followers and so fails on a healthy cluster, and in Spring's `keys`, `scan` and `randomKey`.
Jedis follows no `ASK` there either. Relaying `SCAN` to the leader would cure that, but the forwarding link exists only after a handover, and carries replies of only 32 KiB. It was not built.

**How to avoid it.** In redis-py, repeat the call. In Jedis, scan each primary through a connection of its own, and send a command with a key to refresh the slot map.

**Test.** `StockClientsTest.jedisScansTheCluster` and `redisPyScansTheClusterAfterALeaderChange`, which are expected to fail.

**Outcome.** A follower now relays Jedis's `SCAN` to its leader, as a `RelayedCommand`, and `jedisScansTheCluster` passes. `scanIteration` returns each key once for each member, which `SCAN` permits.
An empty page from a follower would avoid that, but would omit the group if the leadership passed to a member that was already visited. A pattern with a hash tag still gets `MOVED`.
The other commands and libraries keep the exception: a client that lists two members as primaries would sum both answers.

An independent test of the clients found that Jedis's `publish` throws in the same way after a planned leader change. A follower relays that too, with a token, and closes the connection after an error, so that no later write passes it (`StockClientsTest.jedisPublishesAfterALeaderChange`).
A connection on which a write was redirected keeps the exception, since the message may belong to that write's pipeline.

`jedisScansTheCluster` then failed with `MOVED` in two full runs, right after `init`. A follower relayed nothing until its store had applied format 6, and a new group passes through format 5. Jedis throws at a redirection anyway, so a follower now relays in any format.
The first guess, a store without any format, was wrong, and the JVM's slow start hid the race: natively, 25 of 40 repetitions failed before the fix, and none after it.
A leader that hands over while the `SCAN` waits still replies `MOVED`, so the test has stable leaders.
