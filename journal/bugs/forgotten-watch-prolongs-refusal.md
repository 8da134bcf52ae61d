# A forgotten `WATCH` prolongs the refusal of writes

**Found by** an independent test of the gateway's connections.

**How it shows.** An ioredis client watches a key and finds nothing to change, or its `WATCH` fails in an outage. One of its writes then fails in that outage.
All 60 writes to that slot in the 30 s after the recovery got `NOTAPPLIED`. Release 0.3.0 closed the connection, and they succeeded.

**Cause.** Only a close ends the refusal, and it [waits for the end of the transaction](gateway-closes-open-transaction.md). A gateway cannot tell a forgotten `WATCH` from a slow one.

**Fix.** ioredis 6.2, node-redis and Lettuce share a connection among callers, and go on with their later commands after a close. For them a close only ends the refusal, and loses the `WATCH`.
So `--timeout` after the error, at a moment when all is answered, their connection accepts writes again and keeps its watched keys.

| Rejected | Why |
| --- | --- |
| A close after `--timeout` | A slower transaction of these libraries would lose its `WATCH` unawares. |
| Ending the refusal for every client | One that stops at a close would get a hole in a pipeline that lasts longer than the timeout. |

**What remains.** Other clients, including those that send no name, keep the refusal until `EXEC` or `UNWATCH`. redis-py sends `UNWATCH` when it returns a connection to its pool.

**Cost.** The refusal lasts `--timeout` instead of 100 ms. ioredis fails the unanswered rest of a pipeline at a close; here, a rest that the network delays by over `--timeout`, exactly between two requests, is executed.

**Tests.** `ConnectionDrainerTest.watchedKeysProlongARefusalOnlyIfACloseWouldStopLaterWrites`. `GatewayProcessTest.forgottenWatchDoesNotProlongTheRefusalOfWrites`, with an unnamed client, is expected to fail.
