# After a long pause, the Java client resent a write past its deadline

**Found by** an independent test of the clients, with a token window of 10 s and SIGSTOP for 26 s.

**Symptom.** One `INCRBY` was applied twice.

**Cause.** Only a timer checked deadlines. After the pause the closed connection was handled first, and the resend reached a leader that had forgotten the token.

**Fix.** Each batch checks the deadlines of its calls as it is encoded. A resend after an unknown outcome also checks the wall clock, because `System.nanoTime` does not count a suspend.

**What remains.** An attempt that was encoded in time can be delivered late: by a pause before the system call, from a full socket buffer, or by the network. If that takes longer than the
token window, it is applied again. Only a server that refuses old tokens could close that, and it would have to trust the clients' clocks.

**Cost.** One read of the wall clock for each call. A forward step of that clock ends the retries of a write with an unknown outcome.

**Test.** `CallCompletionTest.sendsNoCallAfterAPausePastItsDeadline` and `resendsNoWriteAfterASuspendThatOnlyTheWallClockShows`.
