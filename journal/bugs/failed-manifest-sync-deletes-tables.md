# A failed sync of the MANIFEST deletes live tables

**Found by** an independent test of disk faults.

**How it showed.** One `EIO` from the `MANIFEST`'s `fdatasync`, during a compaction of blob garbage, made the member delete tables before it exited. The record had reached the file,
so the restart missed those tables and set the data aside. On all members at once, no key was readable.

**Cause.** After a failed `MANIFEST` write, RocksDB keeps the files of both possible states. `setOptions` makes it forget that. The compactor called it in a `finally` block, and the write tuner at any time.

**Fix.** `OptionsUpdater` makes every change of options. It skips the change after a background error. Since that check races, it also disables file deletions around the change,
and enables them only when the database is writable. Leaving them disabled for good was rejected: after `ENOSPC` RocksDB resumes, and needs the space.

**Cost.** Each change of options, at most a few per second under a changing load, now also lists the store's directory. Not measured separately.

**Test.** `FailedManifestTest` points the `MANIFEST`'s descriptor at a device that cannot sync.
