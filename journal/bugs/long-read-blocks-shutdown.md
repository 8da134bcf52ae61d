# SIGTERM during a long read ended a replica with code 4

**Found by** an independent review of the code.

**How it showed.** A slow `KEYS` kept the process for 10 s after its handover. It then exited as if its volume had failed.

**Cause.** A long read could not be cancelled, and closing the store waits for every reader.

**Open.** No fix has been tried yet.

**Test.** `SchedulingTest.longReadEndsWhenTheStoreCloses`, expected to fail.
