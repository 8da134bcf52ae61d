# A limit failed one command, and its transaction or script kept the other writes

**Found by** independent tests of the gateway and of the indexes.

**Symptom.** Through a gateway, `MULTI`, `LRANGE`, `DEL` on a list of 70 MB replied a limit error and `1`: the list was gone, unread.
A script that added too many partitioned tags got an error, and kept 143 of its 200 hashes.

**Cause.** `EXEC` treated every failure as Valkey treats `WRONGTYPE`. That is right for errors that the application would also get from Valkey, but it cannot expect this server's limits.
The gateway's token turns streaming off, which lowers the read limit. Scripts did roll back, but only for the two limits that were marked as such.

**Fix.** `CommandException` has a kind: result, limit or refusal. Every limit that Valkey lacks is marked, also those on one value, key or message, and a missing group format.
`TransactionRunner` runs both forms of `EXEC`, and lets only results become elements of the reply. `RJ.TXN` keeps the kind of its failure, so a refusal is no longer stored under a token as `TXNABORT`.
`RJ.ONCE` still stores a limit, since a delayed attempt must not succeed after the client has seen the error. Within a transaction it passes the limit on instead.
A batch ends before a later command that meets a limit, so that the command runs again with limits of its own.

**Cost.** One savepoint for each direct `EXEC`. `redis.pcall` no longer catches the limits on one value. A reply under a token is still not streamed, so the transaction above is refused, without effect.

**Test.** `LimitRollbackTest` runs eight limits in seven forms of transaction and script.
