# redis-py sends two commands on one key to different nodes

**Found by** the rerun of the case in which a [read overtook a redirected write](read-overtakes-redirected-write.md).

**How it shows.** Eight threads share one cluster client, and send `SET k; GET k` as pipelines. With three such clients, 20 reads were stale in 12 slot moves and 12 leader changes, and 13 on ad7e6fde.
In each case, the library had sent the two commands on different connections.

**Cause.** `_send_cluster_commands` looks up the node of each command separately, without a lock. Another thread follows a `MOVED` in between. The `SET` goes to the former node and is resent later, and the `GET` runs at the new one.

**Open; the server cannot fix it.** The new node receives a single `GET`, the same bytes as from a caller that has no write pending. Forwarding the `SET` does not help, since the `GET` can arrive before it.

An independent test of the clients also found an earlier value stored, in 2 pipelines in 12 leader changes, and in none with a client for each thread. With replica reads, the library [split pipelines on a healthy cluster](replica-read-sees-later-write.md) too, which is fixed.

**How to avoid it.** Give each thread its own client, or use `RJ.TXN`.

**Test.** `StockClientsTest.redisPyPipelineKeepsItsOrderWhileAnotherThreadUpdatesTheSlotMap`, expected to fail.
