# While a tag's group is down, writes without that tag are refused

**Found by** an independent test of the indexes.

**How it shows.** Through a gateway, a `SET` and an `INCR` got `NOTAPPLIED` because an `HSET` behind them in the pipeline added such a tag. And while three clients repeated such an `HSET` with 200 KB, a fourth completed 5 `SET`s of that size in 15 s instead of 134.

**Cause.** `PermitWaits` checks a request's permits after all of it has run, so it rolls back a whole `RJ.BATCH`. A write that waits for a permit also keeps the group's only `ValueStager`, which every value of over 128 KiB needs.

**Open.** No fix has been tried yet. A batch should end before its first command without permits, and a write should get its permits before it stages its value.

**Tests.** `PartitionedIndexTest.batchAppliesTheWritesBeforeOneThatLacksItsRow` and `largeWriteDoesNotWaitForAnotherThatLacksItsRow`, expected to fail.
