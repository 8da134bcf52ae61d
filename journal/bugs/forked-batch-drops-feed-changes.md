# The change feed omits writes of a long batch

**Found by** an independent test of recorded histories.

**How it showed.** A gateway's pipeline set one field four times, and then ran a long `LPOS` in the same slot. The feed had only the last value, without a gap mark.

**Cause.** The batch ran in a fork. Its merge copied only the last change of each row, all as one transaction.

**Fix.** The merge keeps the fork's transaction boundaries, and omits only what a transaction has itself replaced.

**Cost.** Such a batch logs its replaced rows, as it does without a fork.

**Test.** `ChangeDecoderTest.eachCommandOfABatchIsATransaction`.
