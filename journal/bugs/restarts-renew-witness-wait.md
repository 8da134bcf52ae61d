# Each restart of the best log's holder renewed the wait for the witness

**Found by** an independent test of the [bounded wait for the witness](detached-intact-volume.md), which introduced the bug.

**Symptom.** After a power cut only A had the last entry, and the witness stayed down. A was restarted 2.5 s after each start.
Five intact volumes had no leader for over 30 s, until the restarts ended.

**Cause.** Only the coordinator ran the 3 s timer, and each new process started it again. The other members yielded to the better log.

**First fix.** Every data member starts the timer once only a witness's report is missing, and its report says when the timer has expired.
The coordinator also ends its wait if a data majority reports that. A minority is not enough: it may have been cut off from a leader that served after its timers expired.

**Rejected, not built.** The others could copy the best log during the wait. That copies the store four times in such a cold start, and they may still yield to the restarted holder of an equal log.

**Second fix.** Restarts of the coordinator and two more members still renewed the wait. One voter's expiry now suffices, because a timer starts again whenever a leader may have served unnoticed.
A recovery needs that voter's promise, which raises its term. An election needs members that it saw proven, and their volumes can be rolled back only by a restart, which it sees too.

The first version restarted a timer only when the unheard members that might be proven formed a quorum. A test failed, because reports outlive their process by several election timeouts.
The second kept the coordinator's own timer as it was, and failed the same test: that timer had always been able to predate an unseen election. One timer now serves both purposes.
Saving the expiry on the volume was rejected, since an old copy would then end the wait at once.

**Limits.** The timers are in memory, so the wait is still renewed if every voter restarts within each 3 s.
A member decides by the membership in its own log whether only the witness is missing. The expiry of a member on release 0.2.0 is ignored.

**Cost.** While the witness is down, a recovery that another coordinator repeats waits 3 s again.

**Test.** `WitnessWaitTest`. Without the check of the term or of the proven members, one of its two tests of an earlier expiry fails.

**Open.** `WitnessWaitTest.restartsOfAllVotersDoNotExtendTheWait` is expected to fail, and shows what remains.
