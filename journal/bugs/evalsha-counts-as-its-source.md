# A transaction of 50 KB is refused as over 16 MiB

**Found by** an independent test of job queues.

**How it shows.** At a gateway, `MULTI` with 1,000 `EVALSHA`s of a 22 KiB script ends in `EXECABORT`. So did a BullMQ flow with 800 children; 600 worked.

**Cause.** Each digest is replaced by its source on arrival. The transaction then counts, and sends, every copy.

**Open.** No fix has been tried yet. `RJ.EXEC` and `RJ.BATCH` should carry each distinct source once, which changes the router protocol.

**Test.** `GatewayCommandsTest.transactionCallsALargeScript1000Times`, expected to fail.
