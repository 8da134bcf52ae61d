# A disk quota ended a replica with code 4

**Found by** a test with a library that injects `EDQUOT`.

**How it showed.** A flush at the quota ended the process. Its next start waited for space, and no data was lost.

**Cause.** RocksDB has no status code for `EDQUOT` and treats it as fatal. Its Java API cannot resume.

**Fix.** An I/O error whose message ends with the C library's text for `EDQUOT` counts as a full disk. After a failed write, the process closes the volume and opens it again, which waits for space.

A probe for free space was rejected as the test: RocksDB deletes the output of the failed flush, so a probe would fit.

**Cost.** The member is out for at least 5 s, and rejoins under a new generation. A leader does not hand over first.

**Test.** `DiskQuotaTest.storeAtItsQuotaResumesWithoutARestart`. It replaces a test whose injected exception never passed through RocksDB.
