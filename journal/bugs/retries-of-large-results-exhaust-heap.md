# Concurrent retries of large `RJ.ONCE` replies exhausted the leader's heap

**Found by** an independent test of the commands.

**Symptom.** Twenty clients retried at once, each with a stored reply of 16 MiB, and a leader with a heap of 256 MiB exited.

**Cause.** A token's row holds the whole reply. Each task of each fetch copied and kept such a row before it checked its limit, although the
request then moved to a fork and read the row again.

**Fix.** A fetch learns the length of a row before it copies it, and stops at its limit. A request whose missed row is too large goes straight
to a fork, of which three run at a time. Tasks and merges cannot move, so they always get their row. At most four fetch tasks read token
rows at once, because RocksDB loads a row into native memory to report its length. A reply that joins a run of sequenced tokens now
counts as work, so that one row does not collect several large ones.

On a loaded machine, each repeat of a refused retry loaded its row again, and some clients were refused 100 times. Fetches now remember the lengths of large token rows.
On one core beside three busy loops, the retries of `StoredDataTrafficTest` failed in 2 of 2 runs before that, and in 0 of 2 after.

**Cost.** Token lookups that wait for the disk run four at a time. Each fetch thread has a buffer of 129 KiB.

**Test.** `FetchMemoryTest.onlyAForkLoadsALargeStoredReply` and `fetchesLoadALargeStoredReplyOnceToLearnItsLength`, and `StoredDataTrafficTest`.
