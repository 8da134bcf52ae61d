# ioredis's auto-pipelining fails calls during a slot move

**Found by** an earlier test, whose record was not kept.

**How it shows.** With `enableAutoPipelining`, 32 callers sent `INCR` through 8 moves. In one run, 40 of about 72,000 calls failed with "All keys in the pipeline should belong to the same slots allocation group",
and 38 on ad7e6fde. No failed call was applied. Without the option, none of 91,009 failed.

**Cause.** The library queues each call in the pipeline of its slot's owner. If its slot map changes before that pipeline is sent, the keys have two owners, and it rejects every call without sending one.

**Open.** The server never receives those calls, and any report of the new owner can cause the error. Leave the option off, or repeat the call.

**Test.** `StockClientsTest.ioredisAutoPipeliningSeesNoErrorInASlotMove`, expected to fail.
