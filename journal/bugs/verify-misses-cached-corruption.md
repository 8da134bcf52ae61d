# `verify` passed a replica whose files were corrupt

**Found by** an independent test of the operator's tools.

**How it showed.** With the records in the block cache and eight bytes of a table file inverted, `verify` said "identical". It also missed a damaged log segment and `MANIFEST`.

**Cause.** The digest is a scan, which the block cache serves: `setFillCache(false)` only stops insertions. Nothing read the log or the store's metadata.

**Fix.** A replica reports its digest only after `Volume.verifyFiles`. That reads every batch of the log, opens a checkpoint as `inspect` opens a store, and checks its table and blob
files with direct I/O. A checkpoint writes its own `CURRENT`, so the live one is checked separately. A damaged identity copy is repaired. Corruption rebuilds the member as usual.

Opening the live log as `inspect` does was rejected: a batch that is being appended looks like damage.

`MANIFEST`, `CURRENT` and the identity are read through the page cache, so `verify` and the scrubber evict them first. A recovery does not, since the cached pages may be the last intact copy.

**Cost.** `verify` reads the store twice and the log once, and flushes each store.

**Tests.** `VerifyFilesTest`, and `VolumeVerifierTest`, whose disk simulates damage that appears at the eviction.
