# A retry of `RJ.ONCE` gets another reply at a size limit

**Found by** reading, and confirmed in process. **Open.** A fix exists outside the main branch, and has not had the upgrade tests.

**How it shows.** Near the limits on what a request reads or returns, a retry does not get the reply of the first attempt.

**Cause.** The limits also apply to loading the stored reply, and the error for an oversized reply is not stored.

**Test.** The three retry tests of `TransactionLimitsTest` are expected to fail.
