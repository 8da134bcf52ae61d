# While a tag's group is down, writes without that tag are refused

**Found by** an independent test of the indexes.

**How it shows.** Through a gateway, a `SET` and an `INCR` got `NOTAPPLIED` because an `HSET` behind them in the pipeline added such a tag. And while three clients repeated such an `HSET` with 200 KB, a fourth completed 5 `SET`s of that size in 15 s instead of 134.

**Cause.** `PermitWaits` checks a request's permits after all of it has run, so it rolls back a whole `RJ.BATCH`. A write that waits for a permit also keeps the group's only `ValueStager`, which every value of over 128 KiB needs.

**Fix.** A batch whose wait times out runs once more, and then ends before its first later command that needs a row. The router resends the rest, as for any short batch.
Ending every batch there would cost a pipeline of new tags two commits for each command.

A request that has waited for 50 ms gives up its staged values, and after 0.5 s its fork. If the tag's group has been silent for 0.5 s, it does so at once.

**Cost.** If a row takes that long, the value is staged twice, or the long request runs twice.

**Tests.** `PartitionedIndexTest.batchAppliesTheWritesBeforeOneThatLacksItsRow` and `largeWriteDoesNotWaitForAnotherThatLacksItsRow`.
