# A long pipeline deadlocked with the server

**Found by** an independent test of the gateway.

**How it showed.** redis-py sent 150,000 `GET`s before it read any reply, and hung.

**Cause.** Beyond the limit on unsent replies, the connection stopped reading, while the client was blocked in its send.

**Fix.** A connection whose output has exhausted its budget reads on, within its share of the memory for input. If that is full too, a pipeline of reads is closed after 60 s.
redis-py would repeat one with writes after a close. So its rest is discarded instead, which lets the client finish sending, and a malformed reply follows those of the executed commands. The same precedes an eviction for scarce memory, if input is waiting.

redis-py raised `InvalidResponse` after 11 s for a pipeline of 200 MB, whose write was applied once.

**Cost.** A client that does not read can hold up to 64 MiB more of the memory for clients.

**Test.** `BlockingCommandsTest.checkLongPipelines`, at a leader and at gateways. `ResourceLimitsTest.pipelineBeyondBothLimitsEndsInAMalformedReply` covers the limits.
