# The Java client's watermark stood still during a burst of writes

**Found by** an independent test of the clients.

**How it showed.** A client submitted 50,000 writes of 30 kB. After 2.5 s, thousands were acknowledged, but the watermark was from before the burst.
All members then started on earlier copies of their volumes, and the client read an old value instead of getting `ROLLEDBACK`.

**Cause.** `RJ.WATERMARK` waited behind all queued calls of its connection.

**Fix.** If that connection has a backlog, the refresh uses another: one without a backlog, or else the read connection. On either, it goes ahead of the unsent calls. So does the `RJ.SESSION` of a promoted standby connection, which must precede it.

**Cost.** A client that only writes, with 16 or more calls pending on a connection, opens a second connection to the leader and to the standby.

**Second fix.** An independent test of the change showed the same during a burst of reads, because the first fix always chose the read connection.

**Third fix.** With 50,000 reads and 20,000 writes pending on one I/O thread, the old value was read in 2 of 2 runs. If both connections have a backlog, the refresh now opens a third, which carries no calls.
Both runs then got `ROLLEDBACK`. The cost is that connection, until the leader changes. The standby gets none.

**What remains.** The refresh still waits behind up to 15 calls, which are no backlog, and behind a backlog if the leader [refuses the further connection](refresh-at-connection-limit.md).

**Test.** `RejoinClientTest.refreshesTheWatermarkDuringABacklogOfWrites`, `refreshesTheWatermarkDuringABacklogOfReads` and `refreshesTheWatermarkDuringABacklogOfReadsAndWrites`.
`refreshesTheWatermarkBehindOneStalledCall` and `refreshesTheWatermarkDuringABacklogAtTheConnectionLimit` are expected to fail.
