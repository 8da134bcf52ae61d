# After a long pause, the Java client resent a write past its deadline

**Found by** an independent test of the clients, with a token window of 10 s and SIGSTOP for 26 s.

**Symptom.** One `INCRBY` was applied twice.

**Cause.** Only a timer checked deadlines. After the pause the closed connection was handled first, and the resend reached a leader that had forgotten the token.

**Fix.** Each batch checks the deadlines of its calls as it is encoded. A resend after an unknown outcome also checks the wall clock, because `System.nanoTime` does not count a suspend.

An attempt that was encoded in time could still be delivered late: by a pause before the system call, from a full socket buffer, or by the network. A timestamp in the token was rejected, because the server would have to trust the clients' clocks.
Instead the client reports the time since its handshake, before a call and at most every 2 s. The server compares that with the connection's age, and refuses a write that has been in transit for over half of the token window.

**Limits.** Every timeout is at most [half of the token window](short-token-window-doubles-writes.md). Servers and clients of earlier releases make no such check.

**Cost.** One read of the wall clock for each call. A forward step of that clock ends the retries of a write with an unknown outcome. One small command for each 2 s of a busy connection. After a long suspend, a client's first write is refused and retried on a new connection.

**Test.** `CallCompletionTest.sendsNoCallAfterAPausePastItsDeadline` and `resendsNoWriteAfterASuspendThatOnlyTheWallClockShows`; `reportsTheElapsedTimeBeforeACallAndIgnoresAnError` and `DeliveryDelayTest`.

**Outcome.** Every supported server keeps tokens for at least 10 minutes, and the Java clients before 0.2.0 are no longer supported. See [the deletion](../older-peers.md).
