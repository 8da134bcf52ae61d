# redis-py's watched transactions lost updates in planned changes

**Found by** an independent test of the clients: 7 of 2,077 increments were lost in 10 restarts.

**Symptom.** Two transactions that had read the same value both committed, without an error.

**Cause.** Two paths. The `GET` after `WATCH` got `MOVED`, and the library went on at the new leader without a watch. Or another thread updated the slot map, and the library silently changed the connection.

**Fix.** The first read of a watched slot gets `NOTAPPLIED` instead of a redirection. Only the first: a connection that never unwatches must still learn of the new leader.

**What remains.** The second path, a second `WATCH` or a write that is redirected before `MULTI`, and a reconnect. The new leader then receives the same bytes as for a transaction that never watched, so it cannot refuse them.
The manual names the unsafe call and gives a safe one.

**Cost.** One error for each watching connection in a leader change or slot move.

**Test.** `TransactionTest.firstReadOfAWatchedSlotGetsAnErrorInsteadOfARedirection`. `ReconnectionTest.transactionThatLostItsWatchDoesNotOverwriteALaterWrite`, expected to fail, shows [what remains](resent-requests-on-a-new-connection.md).
