# A gateway's stop doubled the write before a blocked command

**Found by** an independent test of the gateway.

**How it showed.** redis-py sent `INCR` and `BRPOP` in one pipeline. After a planned restart of the gateway, the counter was 2.

**Cause.** The stop closed a blocked connection without a reply, and redis-py repeats a whole pipeline that lacks its last reply.

**Fix.** `InputBurst` knows whether the current pipeline has a write, also across the pieces of a long one. `CommandBlocker` then answers instead of closing, and the rest of the pipeline runs. It does the same while keys are watched, and at replicas.
The reply is nil if the command has a timeout and has found its keys empty, as after `CLIENT UNBLOCK`. Otherwise it is `NOTAPPLIED`, which stops later writes.
Answering every blocked command was rejected: Celery and RQ exit on an error, and a caller without a timeout expects no nil, whereas all of them reconnect after a close.

**A twin.** The first fix took any single request for a whole call. But redis-py sends one of over 6,000 bytes as a piece of its own, and busy threads delay the next piece. An independent test had such an `RPUSH` before `BLPOP` doubled in four of four restarts.
A write now counts for the next request unless its burst had at most 1 KiB.

**Cost.** Such a command can reply nil before its timeout. That includes a separate call directly behind a large write, which gets `NOTAPPLIED` if it has no timeout.

**Tests.** `InputBurstTest`, `StopLoad`, and the mutant "a stop cuts a blocked pipeline".
