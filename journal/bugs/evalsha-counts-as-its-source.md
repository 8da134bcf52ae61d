# A transaction of 50 KB is refused as over 16 MiB

**Found by** an independent test of job queues.

**How it shows.** At a gateway, `MULTI` with 1,000 `EVALSHA`s of a 22 KiB script ends in `EXECABORT`. So did a BullMQ flow with 800 children; 600 worked.

**Cause.** Each digest is replaced by its source on arrival. The transaction then counts, and sends, every copy.

**Fix.** A transaction counts each source once, at gateways and replicas. If its `RJ.EXEC` would be too large, a gateway sends each source once, in a `SOURCE` clause. Smaller ones keep the old form, which a leader of 0.3.0 understands.

**Cost.** None for transactions that worked. A pipeline's batches still carry each copy, so they have few commands.

**Test.** `GatewayCommandsTest.transactionCallsALargeScript1000Times`.
