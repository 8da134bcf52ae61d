# `KEYS`, `SCAN` and `FLUSHALL` of redis-py omit a group that has got its first slots

**Found by** an independent test of the clients.

**How it shows.** A client that existed before `add-groups` and a move counted 98 of 200 keys without an error, and its `flushall()` left 102.

**Cause.** redis-py reloads its slot map only after an error. A command without a key does not say which groups the client knows, and a leader executes it for its own.

**Open.** An attempt answered such a command with one `MOVED` for each group that had got its first slots since the connection's first data command. Three clients then scanned three times:

| Client | Without the attempt | With it |
| --- | --- | --- |
| Had a connection from before the move | 98, 98, 98 | An exception, 200, 200 |
| Opened its connection from the old map after the move | 98, 98, 98 | 98, 98, 98 |
| Had already learned of the group | 200, 200, 200 | An exception, 200, 200 |

It was undone: it fails correct clients, once for each pooled connection and added group, and misses new connections. On those, a client with an old map sends the same bytes as one with the current map, so no fix in the server is complete.
Closing the connection instead has the same gap, and makes the asyncio client [repeat writes](redis-py-asyncio-doubles-when-slot-returns.md).

**How to avoid it.** Call `cluster.nodes_manager.initialize()` first, as the manual now does. `SCAN` and `DBSIZE` then counted 200, and `FLUSHALL` left none.

**Tests.** `StockClientsTest.redisPyScansAGroupThatHasGotItsFirstSlots` is expected to fail. `ClientRoutingTest.redisPyScansAGroupThatHasGotItsFirstSlotsAfterAReload` runs the recipe.
