# A member never installed a snapshot while nothing read its standard error

**Found by** an independent test of deployments.

**How it showed.** With a full pipe, the member stayed a learner at "5 of 5 MiB".

**Cause.** SLF4J writes to `System.err` on the calling thread. Only events went through a queue.

**Fix.** A server replaces `System.err` by a stream into that queue, which also covers Netty's warnings.

**Cost.** When the queue is full, the oldest of those lines are dropped too.

**Test.** `EventLogTest.itsLineStreamNeverWaitsForTheOutput`. It does not cover the replacement of `System.err` itself.
