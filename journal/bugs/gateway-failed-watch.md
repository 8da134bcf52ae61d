# A failed `WATCH` left a hole, and broke a pooled connection

- **Found by** two independent tests of the gateway.
- **Symptom:** in the pipeline `WATCH`, `MULTI`, `RPUSH`, `EXEC`, `RPUSH`, only the second write was applied after an outage. After one failed `WATCH`, all of redis-py's transactions on that connection got `CROSSSLOT`.
- **Cause:** `EXECABORT` does not stop a slot's later writes. A failed `WATCH` also kept its slot and its failure, and redis-py sends no `UNWATCH` then.
- **Fix:** if the group did not answer the `WATCH`, a writing `EXEC` gets `NOTAPPLIED` in its turn. If no key is watched, a further `WATCH` starts over, and its `EXEC` gets nil, which libraries repeat.
  Forgetting the failure was rejected: the gateway cannot tell a new transaction from the second `WATCH` of a pipeline, which would then run without its first.
- **Cost:** one needless repetition of a transaction.
- **Tests:** `SequencerTest.writeBehindATransactionWhoseWatchWasNotAnsweredIsRefused` and `watchAfterAFailedOneTakesAnySlotAndItsTransactionHasAConflict`.
