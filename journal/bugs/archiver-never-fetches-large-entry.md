# The archiver never got past an entry whose transfer took over 5 s

Found by an independent test of the backup tools, on real processes.

**Symptom.** On a link of 2 MB/s, it fetched one transaction of 14 MB again every 5.5 s, and reported `waiting for a leader`.

**Cause.** The timeout bounded the arrival of a whole frame. Image transfers share that code. The leader's idle timeout of 30 s also included the transfer of its reply.

**Fix.** Each received byte restarts the timeout. The leader adds the time for its last reply at 16 KiB/s.

**Cost.** A source that sends very slowly is no longer given up.

**Test.** `FrameConnectionTest`. The leader's timeout has no test.
