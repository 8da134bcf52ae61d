# Celery and RQ workers exit in an outage of their group

**Found by** an independent test of job queues.

**How it shows.** A group was down for 25 s. After 20 s, the blocked `BRPOP` and `BLMOVE` of idle workers got `NOTAPPLIED`, and both exited. They resume after an equally long outage of the gateway.

**Cause.** redis-py raises `ResponseError` for that code, and the workers retry only connection errors.

**Open.** No fix has been tried yet. Closing a blocked connection would not suffice, since the workers' other commands get the same error. A timeout without an effect could have a code that libraries take as transient, such as `LOADING`.

**Test.** `GatewayProcessTest.blockedWorkerGetsNoFatalErrorInAnOutage`, expected to fail.
