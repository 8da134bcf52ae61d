# Celery and RQ workers exit in an outage of their group

**Found by** an independent test of job queues.

**How it shows.** A group was down for 25 s. After 20 s, the blocked `BRPOP` and `BLMOVE` of idle workers got `NOTAPPLIED`, and both exited. They resume after an equally long outage of the gateway.

**Cause.** redis-py raises `ResponseError` for that code, and the workers retry only connection errors.

**Fix.** Closing a blocked connection would not suffice, since the workers' other commands get the same error. `TransientErrors` puts `LOADING` before the `NOTAPPLIED`, which redis-py raises as a connection error.
The library may then repeat the whole call, so that happens only to the last reply of a call in which no write had an effect, and the connection closes, which discards any rest.
It is limited to redis-py at a gateway with a namespace, which these workers need.

**What remains.** A write that was in flight when the group failed gets `UNKNOWNOUTCOME` after the timeout, and the worker exits. A connection error would make the library apply it twice.

**Cost.** With retries on, which is the default of `redis.Redis`, such a call fails only after four timeouts. A program that looks for `NOTAPPLIED` gets another exception type.

**A regression.** The first version started a new call behind any single request that was answered before the next arrived. But redis-py sends each request of over 6,000 bytes as a piece of its own, and busy threads delay the next one.
In an independent test, an outage within such a pipeline made the library repeat it, and 2,220 values were stored twice without an error.
Of two consecutive pieces, one is always large. So a call now starts only between two bursts of up to 1 KiB, or at a transaction. The cost is a plain `NOTAPPLIED` for a call that cannot be told from such a piece.

**Tests.** `TransientErrorsTest`, and `GatewayProcessTest.redisPyGetsATransientErrorOnlyForACallWithoutAnEffect`. Its `workerGetsNoFatalErrorForAWriteInFlight` is expected to fail.
