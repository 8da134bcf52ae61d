# Split commands and abandoned calls ended a gateway

- **Found by** independent tests of the gateway and of overload.
- **Symptom:** 600 concurrent `MGET`s of 10,000 keys ended a gateway of 2 GiB with `OutOfMemoryError`. So did clients that timed out and reconnected while a group had no quorum, although `gateway_buffered_bytes` stayed below its limit.
- **Cause:** a request reserved only its words, but a split command also has a queue, a command and a call for each slot. A cancelled call stayed in its queue for up to 10 s, with its arguments and its client's connection, after their reservation had ended.
- **Fix:** a request reserves 512 bytes for each slot that it may use, and 96 for each key that is split off or copied into a namespace. A failed call drops its arguments and its callback, and the queues are purged after 4,096 cancellations.
  Removing each call from its queue would not suffice: one in flight must stay, to match its reply.
- **Cost:** when memory is short, fewer pipelined commands fit in a connection's allowance.
- **Tests:** `GatewayProcessTest.noMixOfRequestsExhaustsTheHeapAndAllMemoryReturns` and `RoutingEngineTest.cancelledCallThatIsStillQueuedRetainsNoArguments`.
