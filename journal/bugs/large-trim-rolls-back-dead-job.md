# A large trim of Sidekiq's dead set rolled back the new job

**Found by** an independent test of the [rollback at limits](limit-keeps-rest-of-transaction.md), before its release.

**Symptom.** Sidekiq sends `MULTI`, `ZADD`, `ZREMRANGEBYSCORE`, `ZREMRANGEBYRANK` for each job that dies. With 9,000 expired jobs of 3 KB, every such transaction got
`ERR the request writes more than 20971520 bytes`, and stored no job. Release 0.3.0 failed only the trim.

**Cause.** Each removal logs its member. A trim wrote the remaining members anew instead only if it removed over 32,768, whatever their size.

**Fix.** A trim of a sorted set that meets a limit is undone, and writes the remaining members anew. Estimating both costs first was rejected: the cost of rank nodes is known only afterwards.

**Cost.** One savepoint for each trim. Such a trim first does up to 20 MiB of work in vain, and the change feed shows the whole remaining set.

**Open.** The transaction still fails if the remaining members exceed the limit too; each counts twice, in its row and its rank key. That needs a removal that spans several log entries.

**Test.** `SortedSetTrimTest`, whose second case is expected to fail.
