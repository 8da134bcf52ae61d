# A closed connection stayed blocked, and took an element

**Found by** an independent test of the limits.

**How it showed.** A client sent `BLPOP` and 200 KB of writes, and closed. Half a minute later it popped a job.

**Cause.** A connection stopped reading while input waited. The client's FIN was behind data that the full receive window held back.

**Fix.** Once a blocking command has found nothing, the connection reads on within its share of the memory for input. Beyond that, the command gets `NOTAPPLIED overload:`, which stops the writes behind it. A close in its place could make a library repeat earlier writes.

**Cost.** A blocked connection can hold up to 64 MiB of the memory for clients. While memory is scarce, a long pipeline behind a blocked command fails that command.

**Test.** `BlockingCommandsTest.checkLongPipelines`, at a leader and at gateways.

**Two regressions of this fix,** found by an independent test. Each small read held a buffer of 2 KiB, so 400 KB of single commands behind a `BLPOP` exhausted a share of 32 MiB, and failed it. Such a read is now copied into the last buffer.
With TLS, the last read ahead could decrypt to more than its reservation, which closed the connection within a pipeline. The margin for that now counts from what the budget has granted. `InputQueueTest` has both.
