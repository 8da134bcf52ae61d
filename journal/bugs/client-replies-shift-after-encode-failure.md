# Calls got the replies of other calls after one request failed to encode

**Found by** an independent test of the clients, with 10 MB of direct memory and a value of 8 MiB.

**Symptom.** The large call never ended, and each later call on its connection got the reply of the next one.

**Cause.** `Connection.flush` took the request from its queue before encoding it. The exception left it in no queue, where no deadline scan saw it, and left the
earlier requests of the batch counted as sent although the batch was never written.

**Fix.** The batch is cut back to the last whole request and written, and the one call fails with its true outcome. Any other exception while sending or receiving closes the connection.
Deadlines no longer depend on the queues: `PendingCalls` lists every incomplete call of an I/O thread.
The same review found that an `Error` in a result decoder lost its call, and that a failed thread start blocked all later calls or slot map loads.

**Cost.** Three references for each call; throughput was not measured.

**Test.** `CallCompletionTest.requestThatCannotBeEncodedFailsAlone` and `errorInAResultDecoderLeavesTheOutcomeOfAWriteUnknown`.
