# ioredis does not apply `keyPrefix` to RJ.* commands

**Found by** an independent test with applications.

**How it showed.** With `keyPrefix: "shop:"`, `set(k)` followed by `RJ.TXN k IF k MISSING DO 3 SET k ...` succeeded, and wrote the key `k` beside `shop:k`.

**Cause.** ioredis 6.2 prefixes only the keys of commands in the table that it is built with (`Command._iterateKeys`). It does not take key positions from the server.

**Why no server can prevent it.** The prefix is never sent as such. The connection carries `SET shop:k` and `RJ.TXN k`, the same bytes as from a correct program without a prefix that uses both keys.

| Considered | Why not |
| --- | --- |
| Refuse RJ.* from ioredis | It breaks every correct program, including the documented example. |
| Refuse a key that lacks the common prefix of the connection's earlier keys | It refuses correct programs, and misses a connection whose first command is `RJ.TXN`. |
| Publish the key positions in `COMMAND` | They are published; the library does not read them. |

**Remedy.** Do not combine `keyPrefix` with RJ.* commands: put the prefix into every key yourself. A gateway's namespace also works, because the gateway knows the positions.

**Test.** `StockClientsTest.ioredisAppliesItsKeyPrefixToAConditionalTransaction`, expected to fail.
