# Hashes that expired together crashed every leader

**Found by** an independent test of the commands.

**Symptom.** With 400 MiB of hashes of 100 KiB values due at once, the leader ran out of heap. No key was deleted, so each successor and each
restarted process did the same. 0.1.0 was not affected.

**Cause.** Deleting a hash of up to 256 fields scans its rows for their keys. After a cache miss, a fetch repeated the scans of 128 deletions and
kept every value that they passed, while its work limit counted 512 bytes for a value that nobody asked for.

**Fix.** `FetchRecorder` counts what a fetch retains, before it copies it. A scan keeps a value of over 4 KiB only if the value is read. Counting
all values as work would have been simpler, but would have sent each such deletion through three fetches and a fork. The sweeper's
deletion is also exempt from the 20 MiB write limit now, since no smaller request could replace it.

**Cost.** None known. The stored data is unchanged, so a group that crashes on the earlier build recovers on this one.

**Test.** `FetchMemoryTest.sweeperDeletesHashesWithoutTheirValues`, `newLeaderDeletesExpiredHashesOfTheFirstFormat`, and `StoredDataTrafficTest` on real processes.
