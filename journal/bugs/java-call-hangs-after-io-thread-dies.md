# A call never ended once an OutOfMemoryError had terminated its I/O thread

**Found by** an independent test with a history checker, which read a hash of 80 MB into a heap of 64 MB.

**Symptom.** `execute` blocked for ever, and the JVM had no I/O thread.

**Cause.** The partial reply kept the heap full, so Netty's error handling failed too. Only that thread checked deadlines.

**Fix.** `ReplyReader` drops a partial reply when decoding throws, and holds a large one only by a soft reference between reads. The call fails without a retry.
An exception in the dispatcher's tasks fails its calls, and so does the end of the thread. A fixed limit on replies was rejected: any share of the heap is too
low for some programs that work today, and too high for others.

**Cost.** A terminated thread is not replaced: its later calls fail at once, with a message that says so.

**Test.** `CallCompletionTest.replyThatExceedsTheHeapFailsOnlyItsCall` and `callsEndWhenTheirIoThreadTerminates`.
