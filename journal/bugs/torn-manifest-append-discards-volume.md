# A torn MANIFEST append makes an intact member give up its data

**Found by** an independent test of power losses.

**How it showed.** The power failed during an append whose new file size another `fsync` had committed. The member logged `VOLUME_CORRUPT` and set its store and its intact log aside. With five such members, no key was readable.

**Cause.** RocksDB tolerates a last record that is too short, but not one with a wrong checksum.

**Fix.** `TornManifest` finds the first invalid record. If one of its sectors is all zeros, the store is read without it, which reduces the case to a shortened `MANIFEST`: the files of the earlier state must exist, and the log must reach back to it.
Reads go through a temporary directory of links, so a donor's volume and `inspect` modify nothing. Only the open for writing truncates the file, after that check.

Dropping any invalid last record would be as safe. It was rejected because a flipped bit is damage that the member should report. RocksDB's best-efforts recovery was rejected because it also accepts missing tables.

The tolerance would have hidden zeros in a running store's `MANIFEST` from the background check. That check now requires its checkpoint to reach the applied index, which also finds a shortened file.

**Cost.** None unless RocksDB reports corruption. The repair needs a writable temporary directory; without one the process exits, and gives nothing up. A file system that exposes old data instead of zeros in an unwritten sector still looks corrupt.

**Test.** `DamagedStoreTest`: `tornManifestIsNoDamageWhileTheLogHoldsTheEntries`, `filesThatATruncatedManifestOmitsAreSetAside` and `scrubFindsAManifestThatHasLostItsEnd`.
