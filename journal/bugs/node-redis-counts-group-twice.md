# node-redis counted a group twice after another one was emptied

**Found by** an independent test of the clients.

**How it showed.** After `rebalance --empty-group 1` and a leader change in group 1, the first `dbSize()` of a client with the earlier slot map returned 451 for 300 keys.

**Cause.** The former leader replied `MOVED` to its successor, which `CLUSTER SLOTS` no longer lists. node-redis 6.4 reloads its map, misses the address, sends the command to a random node, and adds that reply to the others.

**Fix.** node-redis gets `ASK` for a command without a key. It follows that to the named address, or fails the call.

`SCAN` keeps `MOVED`. The library marks only the node that answered as visited, and with `useReplicas` follows `ASK` without a reload, so it would ask the former leader forever. A scan may repeat keys anyway.
`NOTAPPLIED` was rejected for a similar reason: it causes no reload, so a client that only counts would fail forever.

**Cost.** In the case above, the first call fails with `Cannot find node`, and the next succeeds. With `useReplicas`, such a command no longer updates the map, and takes a second round trip until a write does.

**Test.** `LibraryRoutingTest.redirectsACommandWithoutAKeyOfNodeRedisWithAsk`.
