# A small jump of a leader's clock shifted times to live and restores

**Found by** the simulator, whose checkers were then made to [allow it](../changed-fault-tests.md).

**How it showed.** A leader's monotonic clock jumped by less than the election timeout. Until the next samples, its entries were dated that much too late, so keys expired early, and a restore to a time omitted a write that was acknowledged 22 ms before it. A short suspension had the opposite error.

**Cause.** Each clock was compared only with the election timeout, never with the other clock.

**Fix.** If the two clocks differ by over 10 ms about the time between two readings, the leader discards its samples, as after a pause. The checkers' allowance for one clock's jump fell from the election timeout to those 10 ms.

**Rejected on paper.** Moving a restore's cut later by the largest error would put up to 300 ms of later writes into every restore, among them the mistake that the user wants to undo.

**Cost.** One round trip of waiting after a step of the leader's wall clock, or a preemption of over 10 ms between the two readings.

**What remains.** If both clocks stop, or jump together by less than the election timeout, the leader reads the same values as in a run without the fault. Only a round trip between a request's arrival and its execution could tell the two apart, which would double every write's latency.
Delaying the reply when the commit's own samples contradict the entry's time would cover a jump forward, but only once a majority of the followers has answered. That was not built.

**Tests.** `ClockErrorTest.leaderDoesNotServeWithATimeInTheFuture`, and the mutant "a suspension goes unnoticed". `leaderDoesNotServeWithATimeInTheFutureIfBothClocksJump` is expected to fail.

**A second reading** found no fault in the argument for requests that execute before the next samples. It shows a cost, not an impossibility.
On real processes, jumps and suspensions of 100 ms shifted expiry times by at most 1 ms, instead of 99. A jump of both clocks still shifted them by 99 ms.
