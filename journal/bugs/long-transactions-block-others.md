# Long transactions block or refuse other requests

**Found by** a review of the [fairness measurements](../fairness.md).

| How it showed | Cause | Fix | Test in `LongWriteTest` |
| --- | --- | --- | --- |
| While two requests of over 128 MiB of work ran, a third was refused | Its wait for a permit counted as time in the queue | It waits | `thirdRequestOfUnlimitedWorkIsNotRefused` |
| So was a third one with a value of over 128 KiB | It could not wait, since its staged values would block all others | It drops them, waits, and stages them again | `thirdRequestOfUnlimitedWorkWaitsWithoutItsStagedValue` |
| A long transaction was refused if one of its keys expired during each attempt | No lock keeps a key from expiring | If that happens during a repeat, the next runs at a time in the future, and an entry of exactly that time merges it | `transactionCompletesAlthoughOneOfItsKeysExpiresInEachAttempt`, `repeatAfterAnExpiryTakesEffectAtTheTimeAtWhichItRan` |
| The repeat of a long writing transaction with `DBSIZE` made all other writes get `NOTAPPLIED` | It locked all slots | It covers one slot, and the merge corrects the count | `longTransactionWithAKeylessCommandDoesNotBlockOtherWrites`, `keyCountsIncludeTheChangesToOtherSlotsBeforeTheMerge` |

Running the first repeat in the future made the usual case, a single expiry, wait for nothing. Holding the logged clock back was rejected: other writes would see expired keys as live.

**Cost.** Such a repeat keeps its slots locked for about twice its duration, and up to 50 ms more. A large value that waited is written twice.

**Open.** With `KEYS`, `SCAN`, `RANDOMKEY` or a flush, the repeat still locks all slots. Ordering the transaction at its snapshot instead would be wrong: a client could see a later write to another slot, and then
miss the transaction's own.
Two more designs were rejected by reading. A lock against only the creation and deletion of keys would still stop a shared connection at its first new key. Computing the reply after the merge,
in a second execution, could contradict the effects, because a listing uses up the read limits of the commands after it.

**Test.** `longTransactionThatListsKeysDoesNotBlockOtherWrites`, expected to fail.
