# `KEYS`, `SCAN` and `FLUSHALL` of a stock library can omit a group without an error

**Found by** an independent test of the clients.

**How it shows.**
- A redis-py client that existed before `add-groups` and a move counted 98 of 200 keys, and its `flushall()` left 102.
- Just after a leader's kill, Lettuce with a timeout of 10 s counted about half of the keys, or flushed only one of two groups, in 5 of 8 calls.

**Cause.** A command without a key does not say for which group it is, and a leader executes it for its own. redis-py reloads its slot map only after an error.
Lettuce reroutes the commands that wait for a node which `CLUSTER NODES` omits, and sends those without a key to its default connection, in any group.

**Open.** No fix was built. These were considered:
- Closing redis-py's connections that precede a move would make it reload. But it opens new connections from the old map too, and a close makes its asyncio client [repeat writes](redis-py-asyncio-doubles-when-slot-returns.md).
- Listing a dead leader in `CLUSTER NODES` would end Lettuce's rerouting. Every command that waits for that leader would then fail by its timeout, 60 s by default, and `StockClientsTest.lettuceLeavesALeaderThatDoesNotReturn` would fail.

**How to avoid it.** In redis-py, use a new client for the call. In Lettuce, keep the command timeout below 2 s, or use a plain connection to each primary.

**Tests.** `StockClientsTest.redisPyScansAGroupThatHasGotItsFirstSlots` and `lettuceSendsAKeylessCommandForAKilledLeaderToItsGroup`, expected to fail.
