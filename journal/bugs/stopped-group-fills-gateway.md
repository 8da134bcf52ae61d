# One group's outage made a gateway refuse writes to healthy groups

- **Found by** an independent test of overload.
- **Symptom:** 1,200 clients each had a write of 100 KB outstanding for a group without a quorum. A write of that size to a healthy group waited 10 s for memory, and was refused.
- **Cause:** all groups share one pool, and a request kept its memory for its whole timeout.
- **Fix:** a group that has answered no pending call for 1 s counts as stalled. While the pool is over half full, a connection that holds pooled memory has its calls to such a group refused or cancelled.
  A quota for each group was rejected: a request is reserved before its group is known, and one busy group may need the whole pool.
- **Cost:** in that state, large requests fail although the group might return before their timeout. One that was in flight gets `UNKNOWNOUTCOME`.
- **Test:** `SequencerTest.onlyTheRequestsForAStalledGroupYieldScarceMemory`.
