# After a planned leader change, redis-py's next SCAN, KEYS or DBSIZE threw

**Found by** an independent check of users' reports.

**Symptom.** Each client had one exception for each leader change.

**Cause.** The former leader answered with `MOVED`, which redis-py follows by computing a slot from the command's keys. These commands have none.

**Not fixed.** An attempt answered these reads with `ASK`, which redis-py follows by address. The exceptions ended, but 2 of 24 clients then counted 283 of 200 keys. After a `MOVED` for one slot,
the library listed both the former and the new leader as primaries, and summed both answers. Forwarding the read would give it the same two answers. A wrong count is worse than an exception, so the attempt was undone.

**How to avoid it.** Repeat the call: the library has reloaded its slot map by then.
