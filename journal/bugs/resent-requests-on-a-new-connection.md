# A library that continues on a new connection can repeat a write, lose a watch or pass a refusal

**Found by** the project's own review, and by independent tests of the clients with [Jedis and ioredis](jedis-doubles-writes-on-lost-quorum.md),
[redis-py's asyncio client](redis-py-asyncio-doubles-writes.md) and [redis-py's transactions](redis-py-watch-loses-updates.md).

**How it shows.** An `INCR` counts twice. ioredis's `cluster.watch()` and redis-py's cluster transaction commit although the key has changed. A write is applied behind one that was refused.

**Cause.** Nothing in RESP links a connection to the one that it replaces. The server receives the same bytes as from a new client.

**Open.** The server alone probably cannot fix it. `RJ.ONCE` and `RJ.TXN` are safe with every library.

**Test.** The three tests of `ReconnectionTest`, expected to fail. They send a library's requests on plain sockets. To pass, they would also have to send whatever a fix uses to link the connections.
