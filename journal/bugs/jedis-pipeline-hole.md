# A Jedis cluster pipeline gets a hole

**Found by** an independent test of the clients: 3 holes in 55 s of leader faults, and 12 in 45 s of slot moves.

**How it shows.** `SET state created; SET state paid` replies `MOVED, OK`. The manual advised retrying the `MOVED`, which overwrote the later write.

**Cause.** In Jedis 8.0.2, `MultiNodePipelineBase.appendCommand` looks up each command's node in the shared slot map. If a single command or the periodic refresh reloads it in between, the two commands use two connections.

**Open; the server cannot fix it.** The new owner receives one `SET` on a pooled connection, the same bytes as from a caller with no write pending.
Until `sync()`, the first command can still be in the client's buffer, so no server knows of it. `sync()` flushes the connections in parallel, so forwarding the first command would replace a visible `MOVED` by a silent reordering.

**How to avoid it.** Use `RJ.TXN` for commands that depend on each other. The manual now says to repeat a redirected command only if all later ones on its key were redirected too.
Repeating everything from the first `MOVED` on would apply the later commands twice.

**Test.** `StockClientsTest.jedisPipelineHasNoHoleAfterATopologyRefresh`, expected to fail.
