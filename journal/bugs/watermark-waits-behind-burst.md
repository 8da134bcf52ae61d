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

**Fourth fix.** An independent test of the clients missed a rollback while the read connection had 12 slow `KEYS` calls, or lost all its packets, although the write connection was idle. Neither is a backlog.
A timed refresh now prefers the connection with the fewest pending requests, and then the latest progress. Any refresh without a reply after 250 ms is repeated on an idle connection, or else on the third.
The cost is that connection whenever a leader is that slow.

**What remains.** If the third connection silently loses its packets, the watermark stalled for 0.3 to 2 s in three runs, the longer ones at a load average of 180.
The refresh still waits behind the calls of all connections if the leader [refuses a further one](refresh-at-connection-limit.md). Replies are ordered, so no request can overtake those already sent.

**Test.** `RejoinClientTest.refreshesTheWatermarkDuringABacklogOfWrites`, `refreshesTheWatermarkDuringABacklogOfReads` and `refreshesTheWatermarkDuringABacklogOfReadsAndWrites`.
For the fourth fix, `refreshesTheWatermarkWhileOneReadIsStalled` and `refreshesTheWatermarkBehindOneStalledCall`. `refreshesTheWatermarkDuringABacklogAtTheConnectionLimit` is expected to fail.

**Outcome.** Fixed by [pushing the position](../router-protocol.md#the-watermark) ahead of the replies. All four fixes and their tests are deleted with the polling.
The tests are `RejoinClientTest.watermarkCoversACallWhenItCompletesDuringABacklog` and `HandshakeTest.pushesEachNewPositionBeforeTheReplyThatDependsOnIt`.
