# A held clock step is followed if the only running voter pauses in the recovery

**Found by** an independent test of the core, on real processes.

**How it shows.** All wall clocks step by two days, and four of five members restart. The fifth pauses for a second between its promise and the new leader's first append. A key with a day to live expires.

**Cause.** A steady clock reaches a leader only in the response to an append, and a silent voter is awaited for one election timeout.

**Open.** Nothing was built. Waiting longer for any silent voter would stall all writes after ordinary cold restarts, and only narrow the window.
A report could say that its sender's steady clock differs from its wall clock. A leader without any steady clock would then refuse time-dependent requests until that member answers.

**Test.** `ClockErrorTest.stepStaysHeldIfTheOnlyRunningVoterMissesTheFirstAppends` is expected to fail.
