# A gateway replied `ROLLEDBACK` after every gateway had accepted the loss

- **Found by** an independent test of the [stored proof](gateway-restart-accepts-rollback.md), before its release.
- **Symptom:** two gateways under load got `RJ.ACCEPTLOSS`, 2 s apart. Some event loops of the first kept replying `ROLLEDBACK`.
- **Cause:** between the acceptances, the second gateway stored its proof again. A connection that met it kept the error after the proof was deleted.
- **Fix:** a check that only the group's proof has failed starts over once that proof is gone, or the replica no longer serves. The error of a connection's own watermark stays.
- **Cost:** none. Until the last gateway has accepted, the others can still be refused.
- **Test:** `HandshakeTest.rollbackThatAGatewayProvesIsRefusedToOthersUntilItIsAccepted`.
