# In an idle group, a slow repair of read errors ends the process

**Found by** an independent test of the fix for [a repair that waited for space](read-error-repair-waits-for-space.md), which caused it.

**How it showed.** A follower got two read errors while no client wrote. If its snapshot took over 10 s, it exited with code 4 although the transfer progressed. Its data was kept.

**Cause.** The fetch can start before the member's readmission commits. The snapshot is then at the end of the member's log, and only a later one restarts the timeout of `ReadErrorRepair`.

**Fix.** For 2 s, a member without a store rejects such a snapshot from its manifest, and asks again (`ImageDownloader`). After that it copies it as before, because commits may need this member, which then has to fetch the source's log.

**Rejected**, from the code: to restart the timeout for a snapshot at the log's end. The core does not install one, and a majority under repair would stop writes for the whole transfer.

**Second fix.** That objection does not hold while every other data member votes under a leader, so any transfer then restarts the timeout. Only `ReadErrorRepairTest` covers this.

**Cost.** A repair that commits have to wait for starts 2 s later. If the source takes over 2 s to apply the readmission while another member is down, the member still exits as above.

**Tests.** `ThreadedReplicaStorageTest.aVolumeWithoutAStoreWaitsBrieflyForASnapshotAfterItsLog`. On real processes, log writes of 120 ms forced the race: the member exited without the fix, and with it installed a snapshot that took 17 s.
`aVolumeWithoutAStoreGetsALaterSnapshotFromASourceThatLagsOverTwoSeconds` is expected to fail. It shows the copy of the stale snapshot, but not the exit.

**Also examined.**

- The error count has no expiry, so two transient errors at any distance cause a snapshot, or an exit if there is no space for one. It stays: the background check may be the only reader of a bad sector, so an expiry could prevent its repair.
  A repair resets the count, and 16 errors in a group of three ended no process.
- A single injected `EIO` during `verify` sometimes logs nothing. In each traced case it had hit the background thread of `StoreCompactor`, which samples blobs to estimate garbage.
  Ten logged errors during `verify` all failed the command, and six in `GET` or `MGET` gave no wrong reply.
