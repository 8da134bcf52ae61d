# A forgotten `WATCH` prolongs the refusal of writes

**Found by** an independent test of the gateway's connections.

**How it shows.** An ioredis client watches a key and finds nothing to change, or its `WATCH` fails in an outage. One of its writes then fails in that outage.
All 60 writes to that slot in the 30 s after the recovery got `NOTAPPLIED`. Release 0.3.0 closed the connection, and they succeeded.

**Cause.** Only a close ends the refusal, and it [waits for the end of the transaction](gateway-closes-open-transaction.md). A gateway cannot tell a forgotten `WATCH` from a slow one.

**Open.** No fix has been tried yet. A close after `--timeout`, as in a stop, would end the refusal, but lets a slower ioredis transaction lose its `WATCH` unawares.

**Test.** `GatewayProcessTest.forgottenWatchDoesNotProlongTheRefusalOfWrites`, an expected failure.
