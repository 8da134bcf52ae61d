# Lettuce's cluster client, and Spring's `executePipelined`, reorder one thread's commands

**Found by** an independent test of the clients.

**How it shows.** `HSET k f old`, then `HSET k f new`, leaves `old`, without an error. Spring Data Redis 4.2 with Lettuce 7.9 did so in 4 pipelines during 12 leader transfers, and in 2 during 12 slot moves.
On a healthy cluster, 2 of 7,543 pipelines were reordered, and 67 of 554 with `flushOnClose()`. A proxy recorded such commands out of order on one connection.

**Cause.** From `ClusterDistributionChannelWriter.doWrite` in Lettuce's repository (commit 015dd499; the bytecode of 7.9 has the same calls). It routes each command separately:

- While the connection's future is incomplete, a command is written by a `whenComplete` callback; afterwards, by the calling thread. No queue orders the two, and `CompletableFuture` does not order its callbacks. Spring opens a connection for each pipeline.
- A command that gets `MOVED` is sent again when that reply arrives. If the slot map is refreshed before that, later commands go directly to the new owner.

**Open: no fix in the server is possible.** Commands carry no sequence number. In the first case the server receives the same bytes as from an application that chose that order.
In the second, the new owner receives a valid write while the earlier one may not have reached any server. Forwarding instead of `MOVED` would not help, since the periodic refresh changes the route too.

**Second reading.** A second reader who wrote none of the change read `doWrite` at the same commit, ran nothing, and could not refute this.
Neither path adds anything that shows a command's order. `ASK` marks a resend with `ASKING`, but reveals no earlier command that the client has yet to send.
A server can therefore only make the second case rarer, for example by forwarding; that was not tried.

The sentence "That is the order on one connection" in `docs/guarantees.md` removes no duty of the server: at ad7e6fde, `commands.md` already promised the order of "a connection's writes".
It does narrow that page's unconditional "A pipeline keeps the order" for a reader who means a library's pipeline. It is no fix, and the bug stays open.

**How to avoid it.** Wait for a reply before sending a command that depends on it, or use `RJ.TXN`. A client for each thread does not help.

**Test.** `StockClientsTest.lettucePipelineKeepsItsOrderAcrossATopologyRefresh` is expected to fail.
