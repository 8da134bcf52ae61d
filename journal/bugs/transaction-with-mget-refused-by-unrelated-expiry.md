# Unrelated expiries refused a transaction with a large `MGET`

**Found by** an independent test of the commands.

**Symptom.** A transaction of `INCR` and an `MGET` of 3,000 keys got `NOTAPPLIED` on every retry while other keys of its slot kept expiring.

**Cause.** A streamed `MGET` named its whole slot as the rows to pin, so its fork recorded the earliest expiry time in the slot, and the merge failed.

**Fix.** It names only its remaining keys, and the fork looks those up.

**Cost.** None known.

**Test.** `TransactionLimitsTest.streamedMgetDoesNotConflictWithTheExpiryOfAnotherKey`.
