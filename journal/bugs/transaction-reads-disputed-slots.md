# A transaction with one undisputed key listed and flushed disputed slots

**Found by** an independent test of the core. The two related cases came from reading, and were confirmed in process.

**Symptom.** A lost group returned after some of its slots had been claimed, and refused `KEYS *`. In a transaction with a `GET` of an undisputed key, `KEYS *` and `DBSIZE` included
a key that the claimant had deleted, and `FLUSHALL` deleted the disputed rows. Jedis's `SCAN` was executed too, and so was a transaction whose watched key the claimant had since changed.

**Cause.** `SlotRoute` compared only the slot that routes a request with the disputed ones, not the slots that the request reads.

**Fix.** During a dispute, the leader also holds a request that contains any command without a key, or that watches a disputed slot. If its key belongs to another group, it is still redirected.

**Cost.** Those requests get `NOTAPPLIED` until the dispute ends.

**Test.** `DisputedRequestTest`.
