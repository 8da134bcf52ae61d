# EXEC of many queued INFO commands blocked the leader's core loop

**Found by** an independent test of the commands.

**Symptom.** A transaction of 80,000 `INFO all` stalled other clients for 9 s, and cost the leader its term.

**Cause.** All connection commands of a transaction run in one call on the connection's event loop, and only their bytes were limited.

**Fix.** A transaction takes at most 256 of them. Moving the connection to a bulk loop would only have stalled that loop's clients.

**Cost.** A larger transaction is aborted.

**Test.** `TransactionTest.abortsAfterTooManyConnectionCommands`.
