# An idle client's watermark never covered the writes before a leader's crash

**Found by** an independent test of the record commands.

**Symptom.** After 20 writes and a kill of the leader, the watermark stayed 20 entries behind.

**Cause.** The refresh counted as done when it was due, even without a connection or a reply.

**Fix.** A refresh whose connection closes is due again. It goes only to a member that has served a call or a probe, since a standby's commit index can be behind.
Without such a member it starts a leader search, which ends if the group leaves the slot map or answers `ROLLEDBACK`.

**Cost.** Such an idle client probes the group until it has a leader.

**Test.** `RejoinClientTest.idleClientRefreshesItsWatermarkAtTheSuccessorOfAFailedLeader`.
