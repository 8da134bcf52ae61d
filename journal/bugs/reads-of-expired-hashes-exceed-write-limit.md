# Reads of expired hashes wrote past the limit of a transaction

**Found by** an independent test of the record service, from a lead in a code review.

**Symptom.** A transaction of 76,000 `EXISTS` on hashes that had just expired built an entry of 300 MB, and the leader ran out of heap. Smaller ones
answered reads with "the request writes more than 20971520 bytes".

**Cause.** In the writer, any lookup deleted an expired record. A read had no savepoint, so at the limit it failed but kept the row that it had added.

**Fix.** Only a write command deletes an expired record. Reads, conditions and `WATCH` treat it as missing, and leave it to the sweeper. Rolling a
failed read back would have stopped the crash, but not the false errors.

**Cost.** `DBSIZE` may count such a key until the sweep, as it does after a read outside a transaction.

**Test.** `TransactionLimitsTest.readsOfExpiredHashesWriteNothing`, and `StoredDataTrafficTest`.
