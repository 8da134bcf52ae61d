# An exception in one connection's callback made other clients' reads hang

**Found by** an independent review of error handling.

**Symptom.** A `readonly` client pipelined a transaction with `SLOWLOG GET`, and then `RESET`. Reads of other clients never got a reply.

**Cause.** A queued connection command ran with the role of that later moment, which `RESET` had cleared, and threw. That happened in the task that resumes all
connections of a read round. Netty logged the exception, and the remaining connections were never resumed.

**Fix.** A queued command runs with the role that it was queued with. An exception while a connection encodes replies closes that connection. Whatever else escapes a task of
`NettyTaskLoop` goes to the uncaught exception handler, which ends the process with code 70.

**Cost.** A defect in such a task now costs a restart instead of a hang. One small allocation for each task.

**Test.** `HandshakeTest.queuedCommandHasTheRoleOfItsTransaction`, `NettyTaskLoopTest.passesTheFailureOfATaskToTheUncaughtExceptionHandler`.
