# A standby with an apply backlog took over, and its group served nothing

**Found by** an independent test of disk faults.

**How it showed.** The standby's store was slow while its log was fast. After a restart of the leader it was elected, and answered no request for 65 s.

**Cause.** The health estimate and the choice of a successor looked only at the log.

**Fix.** The age of the oldest committed entry that is not applied counts as disk latency from half a storage timeout on. The member is then degraded: it is the last choice as a successor, `status` names it, and as a leader it hands over. It is not marked as stalled, which would hide its log from a recovery. A leader counts only entries of earlier terms, since its own load would slow a successor too. A degraded member is no snapshot source either. `safe-to-stop` still counts it, since its log, and so its part in the quorum, is current.

**Cost.** None on the wire. If the leader crashes before the standby is replaced, the group waits for the handover of a degraded leader, which is due after 2.1 s and later after needless changes.

**Test.** `SlowStoreTest.handoverSkipsAStandbyWithAnApplyBacklog`, `standbyThatIsElectedWithAnApplyBacklogHandsOver` and `aMemberWithAnApplyBacklogIsNoSnapshotSource`.
`StopSafetyTest.degradedMemberIsNoSpare` is expected to fail.
