# A transaction of 40 kB ended each leader with `OutOfMemoryError`

**Found by** an independent test of the fix for [repeated updates](repeated-updates-in-transaction-hit-write-limit.md), which introduced it.

**How it showed.** 300 rounds of `SETRANGE`, `GET` and `GETDEL` on a value of 7 MiB, in one transaction.

**Cause.** A pending row counts in full only the first time that a reply pins it. That first time was recorded even if the reservation then failed, so the next read of the row was nearly free.
The write limit used to bound the total, until deleted chunks stopped counting against it.

**Fix.** A part's rows count as paid for only once its memory is reserved.

**Cost.** None.

**Test.** `TransactionLimitsTest.aReadThatFailedOnTheLimitDoesNotPayForTheNextOne`.
