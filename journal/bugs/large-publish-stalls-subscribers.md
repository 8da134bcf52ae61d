# A transaction with over 8 MiB of messages stopped its group's deliveries

**Found by** an independent test of the clients. Release 0.3.0 has it too.

**How it showed.** One `MULTI` published 450 messages of 20 KB. No subscriber got those or any later message of that group, and none was closed.

**Cause.** `RJ.MESSAGES READ` never splits a log entry. Its reply was reserved in the connection's account for requests, which ends at 8 MiB, and `MessageReader` repeated the refused read for ever.

**Fix.** The reply is a `RepeatableRead`: it is built when it is the next one, and waits for reply memory like a large value. The limit on written data keeps it below the reader's 64 MiB. The refusal of a leader of 0.3.0 closes the subscribers once the read has timed out; no test covers that.
A subscriber's backlog may have 64 MiB instead of 16, within its share of the pool, because each message is kept in two encodings.

**Cost.** A subscriber that does not read holds more memory before it is closed.

**Test.** `SubscriptionTest.largeTransactionDoesNotStopTheDeliveries`.
