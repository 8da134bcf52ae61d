# SIGTERM during a long read ended a replica with code 4

**Found by** an independent review of the code.

**How it showed.** A slow `KEYS` kept the process for 10 s after its handover. It then exited as if its volume had failed.

**Cause.** A long read could not be cancelled, and closing the store waits for every reader.

**Fix.** A long read checks at every row whether the store is closing or its connection has closed, and is then rejected. That also releases a snapshot installation and a discard. The scans that count the records of a moved slot are not cancelled.

**Cost.** Two volatile reads per row of a long read.

**Test.** `SchedulingTest.longReadEndsWhenTheStoreCloses`.
