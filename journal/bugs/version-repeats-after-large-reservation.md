# A version repeated after a large reservation and `force-recover`

**Found by** an independent test of the record service, from a lead in a code review.

**Symptom.** After a forced recovery from a former leader's log, a key had the version of a lost write but another value, and a stale `VERSION` condition passed.

**Cause.** A new leader skips 2^24 versions to stay clear of its predecessor's uncommitted entries. The fourth attempt of a transaction of 8 MB reserved
more than that in one uncommitted entry. Several forks together, or an import, could do the same.

**Fix.** The writer runs no request while its uncommitted entries have advanced the last version by over 2^23, whatever made it jump. One
reservation is capped below that, so that it causes no wait on its own.

**Cost.** After such a jump, typically the first batch of an import, writes wait for one commit.

**Test.** `UncommittedVersionsTest`.
