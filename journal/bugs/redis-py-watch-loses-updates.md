# redis-py's watched transactions lost updates in planned changes

**Found by** an independent test of the clients: 7 of 2,077 increments were lost in 10 restarts.

**Symptom.** Two transactions that had read the same value both committed, without an error.

**Cause.** Two paths. The `GET` after `WATCH` got `MOVED`, and the library went on at the new leader without a watch. Or another thread updated the slot map, and the library silently changed the connection.

**Fix.** The first read, write or further `WATCH` of a watched slot gets `NOTAPPLIED` instead of a redirection. Only the first: a connection that never unwatches must still learn of the new leader.

**What remains.** The second path, and a reconnect. In redis-py 7.4, `_get_client_and_connection_for_transaction` looks the node up before each command, and swaps the connection without sending anything on the old one.
The new leader then receives the same bytes as for a transaction that never watched, and the old one sees nothing. A server can only treat both alike:

- Refusing every unwatched transaction of this library would break those that are correct. A limit in time does not help, since an application can take any time between `WATCH` and `EXEC`.
- `MOVED` to the server itself makes a watching pipeline raise `WatchError`, and another one retry. But the server must then accept that retry, which it cannot tell from the first attempt of a second thread that computed the same value.

The manual names the unsafe call and gives a safe one.

**Cost.** One error for each watching connection in a leader change or slot move.

**Test.** `TransactionTest.firstReadOfAWatchedSlotGetsAnErrorInsteadOfARedirection` and `firstWriteOfAWatchedSlotGetsAnErrorInsteadOfARedirection`. `ReconnectionTest.transactionThatLostItsWatchDoesNotOverwriteALaterWrite`, expected to fail, shows [what remains](resent-requests-on-a-new-connection.md).
