# redis-py's asyncio client 7.4 fails every call while a former leader is down

**Found by** an independent test of the clients, also on ad7e6fde.

**How it shows.** In a cluster of one group, the leader is killed or stopped, and a successor serves. Every call raises `ConnectionError` until the former leader returns: 9 of 9 runs of 40 s.
By the library's source, several groups have the same outage once every node that the client regards as a primary is down.

**Cause.** When it reloads the slot map, `NodesManager.set_nodes` keeps each known node with its old role. The dead leader stays the only primary, so the reload sends its `COMMAND` there and fails.

**Open; the library has fixed it.** Version 8.1 updates the role, and its second call succeeds. So does that of 7.4 with a new client. The blocking client, and versions 5.2 and 6.4, are not affected.

**Attempts.** Both changed the `CLUSTER SLOTS` reply in front of the library's parser.

| Reply | Result with 7.4 |
| --- | --- |
| Without the dead member, as Valkey's | Every call raises `IndexError`: the successor keeps its old role, so no primary is left. |
| Only leaders | Recovers with `dynamic_startup_nodes=False`. With the default, the dead leader is the only seed, and every call fails, with 8.1 too. The server cannot see that setting. |

**How to avoid it.** Use redis-py 8.1 for asyncio, or create a new client after a `ConnectionError`.

**Test.** `StockClientsTest.redisPyAsyncioWritesWhileTheFormerLeaderIsDown`, expected to fail.
