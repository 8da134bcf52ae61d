# A gateway's restart accepted a rollback

- **Found by** an independent test of earlier leads.
- **Symptom:** all volumes of the only group were rolled back, and the gateway replied `ROLLEDBACK`. After a kill and a restart it returned the old value, although nobody had sent `RJ.ACCEPTLOSS`. Nothing was logged.
- **Cause:** the only evidence was the watermark in the gateway's memory.
- **First step:** a client that was idle for 1,024 leaders got a false `ROLLEDBACK`, which must not become a proof. In format 7 the timeline moves each 1,024 marks to a page instead of forgetting them.
  Refreshing idle watermarks was rejected, because saved watermarks and cursors have nobody to refresh them. A mark that may have been forgotten earlier is still refused, but never stored.
- **Fix:** a leader that rejects a gateway's watermark commits that error to its log, and writes it to standard error, before it replies. It then refuses every gateway that connects, until `RJ.ACCEPTLOSS` or a forced recovery.
  Any client can invent a watermark, so the user `readonly` stores no proof.
- **Limits:** direct clients and new Java clients are still served: the manual makes a new Java client the way to accept a loss, and `getWatermarks()` carries its proof across a restart. A rollback that only the epoch of a moved slot shows is not stored. The leader reports the proof as a fault, which fails `status --check`.
  Refusing direct clients too was rejected: any writer could then stop every client with an invented watermark, and `backup` and `restore-records`, which an operator needs after a loss, would stop with them.
- **Cost:** group format 7, and 16 bytes of disk and about 40 of the leader's heap for each session that has written. `RJ.ACCEPTLOSS` needs every group, and cannot be queued in a transaction.
- **Tests:** `HandshakeTest.rollbackThatAGatewayProvesIsRefusedToOthersUntilItIsAccepted`, `TimelineTest.markOfAnyEarlierWriterIsCheckedExactly` and `GatewayProcessTest.rolledBackGroupIsServedOnceTheOperatorAcceptsTheLoss`.
  `HandshakeTest.rollbackThatAGatewayProvesIsRefusedToDirectClients` is expected to fail.
