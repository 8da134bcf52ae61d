# A standby with an apply backlog took over, and its group served nothing

**Found by** an independent test of disk faults.

**How it showed.** The standby's store was slow while its log was fast. After a restart of the leader it was elected, and answered no request for 65 s.

**Cause.** The health estimate and the choice of a successor looked only at the log.

**Open.** No fix has been tried yet.

**Test.** `SlowStoreTest.handoverSkipsAStandbyWithAnApplyBacklog` and `standbyThatIsElectedWithAnApplyBacklogHandsOver`, expected to fail.
