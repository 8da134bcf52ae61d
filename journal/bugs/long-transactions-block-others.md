# Long transactions block or refuse other requests

**Found by** a review of the [fairness measurements](../fairness.md).

| How it showed | Cause | Fix | Test in `LongWriteTest` |
| --- | --- | --- | --- |
| While two requests of over 128 MiB of work ran, a third was refused | Its wait for a permit counted as time in the queue | It waits | `thirdRequestOfUnlimitedWorkIsNotRefused` |
| So was a third one with a value of over 128 KiB | It could not wait, since its staged values would block all others | It drops them, waits, and stages them again | `thirdRequestOfUnlimitedWorkWaitsWithoutItsStagedValue` |
| A long transaction was refused if one of its keys expired during each attempt | No lock keeps a key from expiring | If that happens during a repeat, the next runs at a time in the future, and an entry of exactly that time merges it | `transactionCompletesAlthoughOneOfItsKeysExpiresInEachAttempt`, `repeatAfterAnExpiryTakesEffectAtTheTimeAtWhichItRan` |
| The repeat of a long writing transaction with `DBSIZE` made all other writes get `NOTAPPLIED` | It locked all slots | It covers one slot, and the merge corrects the count | `longTransactionWithAKeylessCommandDoesNotBlockOtherWrites`, `keyCountsIncludeTheChangesToOtherSlotsBeforeTheMerge` |
| So did one with a flush | It locked all slots, although a flush reads none | It depends on its own slot, and the merge deletes whatever exists then | `longTransactionThatFlushesDeletesTheKeysOfTheWritesBeforeItsMerge`, `flushOfAnEmptySnapshotDeletesTheKeysOfTheWritesBeforeItsMerge` |
| So did one with `KEYS`, `SCAN` or `RANDOMKEY` | It locked all values, although a listing reads none | Only a write that changes the set of keys, a type or an expiry time conflicts. During the repeat, it is rolled back and waits. | `longTransactionThatListsKeysDoesNotBlockOtherWrites`, `writeThatAffectsAListingRepeatsItsTransactionAndThenWaits`, and the mutant `FORK_IGNORES_KEY_SET` |

Running the first repeat in the future made the usual case, a single expiry, wait for nothing. Holding the logged clock back was rejected: other writes would see expired keys as live.

**Cost.** Such a repeat keeps its slots locked for about twice its duration, and up to 50 ms more. A large value that waited is written twice. A long transaction logs its flush even if the group is empty.

On real processes, a transaction of 1,000 `LCS` ran beside one connection's `INCR`s on other slots, once in each case:

| Keyless command | The `INCR`s | Before | After |
| --- | --- | --- | --- |
| `KEYS`, `SCAN` | Of one existing key | `NOTAPPLIED` after 1.1 s | None refused; the slowest took 0.07 s |
| `FLUSHALL` | Of new keys | The same | None refused; the slowest took 0.05 s |
| `KEYS` | Of new keys | The same | The same |

**Bounded.** The repeat of a transaction that lists keys blocked the creation and deletion of keys for as long as it ran. That lock now ends after 100 ms, so under such writes a longer transaction is refused after four attempts, and the others are served. The lock on the set of keys was the attempt; it can do no more, since each such write changes the reply.
Two more designs were rejected by reading. Ordering the transaction at its snapshot would be wrong: a client could see a later write to another slot, and then miss the transaction's own. Making the reads of its slot wait would not help the change feed, which has the log's order.
Computing the reply after the merge, in a second execution, could contradict the effects, because a listing uses up the read limits of the commands after it.

**Test.** `longTransactionThatListsKeysDoesNotBlockTheCreationOfKeys`.
`longTransactionThatListsKeysCompletesWhileKeysAreCreated` is expected to fail.
