# A library that continues on a new connection can repeat a write, lose a watch or pass a refusal

**Found by** the project's own review, and by independent tests of the clients with [Jedis and ioredis](jedis-doubles-writes-on-lost-quorum.md),
[redis-py's asyncio client](redis-py-asyncio-doubles-writes.md) and [redis-py's transactions](redis-py-watch-loses-updates.md).

**How it shows.** An `INCR` counts twice. ioredis's `cluster.watch()` and redis-py's cluster transaction commit although the key has changed. A write is applied behind one that was refused.

**Cause.** Nothing in RESP links a connection to the one that it replaces. The server receives the same bytes as from a new client.

**Open; the server alone cannot fix it.** Take two runs in which a connection sends `INCR k` and closes, and a new one from the same host sends `INCR k`. In one, the library lost the reply and resent. In the other, the application
read the reply and made a second call. The server's input is the same, since TCP acknowledges delivery to the kernel and not to the application. One run needs the count 1, the other 2.
Answering `UNKNOWNOUTCOME` to both would refuse correct calls, and a successor does not even learn which replies a killed leader had sent.

redis-py's handshake has its name and version, and a name that the application may give to a whole pool. None identifies a call or an earlier connection.
The [lost watch](redis-py-watch-loses-updates.md) and the passed refusal have the same pair of runs. The server can only avoid causing a resend, as it does [for redis-py](redis-py-asyncio-doubles-when-slot-returns.md).
`RJ.ONCE` and `RJ.TXN` are safe with every library.

**Test.** The three tests of `ReconnectionTest`, expected to fail. They send a library's requests on plain sockets. To pass, they would also have to send whatever a fix uses to link the connections.
