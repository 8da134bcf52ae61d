# At a size limit, a retry of `RJ.ONCE` got another reply than the first attempt

**Found by** a review of the read limits.

**How it showed.** In a transaction that had read almost 256 MiB, the retry of an applied `GETDEL` got "ERR the request reads more than", which denies any effect. By the code, so would a lone retry at a leader whose heap
is less than 8 times the reply. Conversely, a command whose reply was too large to store failed, and its retry ran it once the reply had shrunk.

**Cause.** A stored reply counted against the read limits like any read. The error of a reply that could not be stored was not stored either.

**Fix.** A stored reply reserves its memory, but is exempt from the limits. The error of a reply that is too large is stored as the token's result.

Exempting every stored reply was rejected: one transaction could name a reply of 20 MiB thousands of times. Once its replies exceed the limit, each further one of over 128 bytes gets `UNKNOWNOUTCOME`, which denies nothing.
A transaction that has no room left for even an error stores no token, because its log entry would have no bound.

**Cost.** A request may hold one stored reply more than its limit.

**Tests.** `TransactionLimitsTest.retryGetsTheFirstReplyAtTheReadLimit`, `retryWhoseReplyATransactionCannotHoldIsNotReportedAsRejected` and `retryGetsTheErrorOfAReplyThatWasTooLargeToStore`.
