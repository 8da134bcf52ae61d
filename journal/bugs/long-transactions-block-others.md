# Long transactions block or refuse other requests

**Found by** a review of the [fairness measurements](../fairness.md).

**How it showed.** The repeat of a long writing transaction with a command without a key makes all other writes of its group get `NOTAPPLIED`. While two requests of over 128 MiB of work run, a third is refused. A long transaction is refused if one of its keys expires during each attempt.

**Cause.** The repeat locks all slots and has no work limit. The two permits have no time limit. An expiry is a conflict even while the slot is locked.

**Open.** No fix has been tried yet.

**Test.** In `LongWriteTest`, `longTransactionWithAKeylessCommandDoesNotBlockOtherWrites`, `thirdRequestOfUnlimitedWorkIsNotRefused` and `transactionCompletesAlthoughOneOfItsKeysExpiresInEachAttempt`, all expected to fail.
