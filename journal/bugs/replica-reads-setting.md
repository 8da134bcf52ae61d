# Libraries that read from replicas failed, or scanned only some groups

**Found by** an independent check of users' reports.

**Symptom.** With replica reads turned on, redis-py up to 7.1 returned 100 of 200 keys from a scan. Later versions and ioredis failed their reads.

**Cause.** Followers answered reads with `MOVED` to the known primary, which a Valkey replica never does after `READONLY`. Libraries took it for a failover, or chose a replica again.

**Fix.** After `READONLY`, a follower answers a read of a key with `ASK`, which libraries follow for one read without changing their slot map. redis-py cannot follow `ASK` to an address that it does not know, so
an address that is newer than the connection gets one `MOVED`. Forwarding the reads was rejected: the forwarding link carries replies of only 32 KiB, and larger ones would meet the same bug.

**What remains.** Reads without a key still get `MOVED` from a follower, and so an exception; see [that bug](keyless-commands-after-handover.md).

**Cost.** Such a read takes two or three round trips, and is linearizable.

**Test.** `RoutingTest.followerAnswersReadsAfterReadOnlyWithAsk`.
