# A large trim of Sidekiq's dead set rolled back the new job

**Found by** an independent test of the [rollback at limits](limit-keeps-rest-of-transaction.md), before its release.

**Symptom.** Sidekiq sends `MULTI`, `ZADD`, `ZREMRANGEBYSCORE`, `ZREMRANGEBYRANK` for each job that dies. With 9,000 expired jobs of 3 KB, every such transaction got
`ERR the request writes more than 20971520 bytes`, and stored no job. Release 0.3.0 failed only the trim.

**Cause.** Each removal logs its member. A trim wrote the remaining members anew instead only if it removed over 32,768, whatever their size.

**Fix.** A trim of a sorted set that meets a limit is undone, and writes the remaining members anew. Estimating both costs first was rejected: the cost of rank nodes is known only afterwards.

**Cost.** One savepoint for each trim. Such a trim first does up to 20 MiB of work in vain, and the change feed shows the whole remaining set.

**Second fix.** If the remaining members exceed the limit too, the trim now fails alone within `EXEC`, as in release 0.3.0, and the job is stored. So do `LTRIM` and `XTRIM`.
The rollback exists so that no data is deleted unread; a trim returns no data, and a failed one deletes none. In a script or `RJ.TXN` it still rolls back everything, since the error would end the script halfway.
A second reader confirmed on real processes that a failed trim removes nothing. It does split a transaction that copies a range and then trims it: the elements are then in both keys, and only the trim's reply shows that.
Sidekiq's second trim, by rank, keeps the set at its maximum size.

**Open.** That trim still fails; each remaining member counts twice, in its row and its rank key. It needs a removal that spans several log entries.
Range tombstones with short bounds would fit into one, but the change feed needs the names, and thousands of those tombstones slow RocksDB. Removing a part would be a wrong answer.

**Test.** `SortedSetTrimTest`, in which `trimBeyondTheWriteLimitSucceedsIfMuchRemains` is expected to fail.
