# Each restart of the best log's holder renewed the wait for the witness

**Found by** an independent test of the [bounded wait for the witness](detached-intact-volume.md), which introduced the bug.

**Symptom.** After a power cut only A had the last entry, and the witness stayed down. A was restarted 2.5 s after each start.
Five intact volumes had no leader for over 30 s, until the restarts ended.

**Cause.** Only the coordinator ran the 3 s timer, and each new process started it again. The other members yielded to the better log.

**Fix.** Every data member starts the timer once only a witness's report is missing, and its report says when the timer has expired.
The coordinator also ends its wait if a data majority reports that. A minority is not enough: it may have been cut off from a leader that served after its timers expired.

**Rejected, not built.** The others could copy the best log during the wait. That copies the store four times in such a cold start, and they may still yield to the restarted holder of an equal log.

**Limits.** The timers are in memory, so restarts of the coordinator and two more members, each within 3 s, still renew the wait.
A member decides by the membership in its own log whether only the witness is missing.

**Cost.** One byte in each report of peer protocol 3. Members on an earlier protocol do not count towards the majority.

**Test.** `WitnessWaitTest`. Its `restartsOfADataMajorityDoNotExtendTheWait` is expected to fail, and shows the first limit.
