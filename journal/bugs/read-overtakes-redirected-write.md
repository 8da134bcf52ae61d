# A read in a redis-py pipeline overtakes the redirected write before it

**Found by** an independent test of the pipeline fixes. Build ad7e6fde does not have it. **Open.** A fix was begun but not finished.

**How it shows.** Threads share one redis-py cluster client, and a slot or a leadership moves away and back. The pipeline `SET k; GET k` then returns `OK` and the previous value, in 6 to 9 of 60 tries with values of 1,100 bytes.

**Cause**, from reading. `RequestRouter.refuseIfBehindUnreadRefusal` repeats an earlier `MOVED` only for writes. The `GET` runs, and the library then resends the `SET`. Reads of that slot need the redirection too.

**The simulator misses it.** A second reader also found that `ConnectionHistory.hasBlockedWrite` never resets, so one blocked write excuses every later close.

**Test.** `PipelineRefusalTest.redirectsAReadBehindAWriteToAReturnedSlot` is expected to fail.
