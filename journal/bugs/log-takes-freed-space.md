# A follower's unapplied log took all free space

**Found by** an independent test of disk faults.

**How it showed.** A follower with a full or slow disk filled every freed byte with log segments. Its store could then never flush, so the log could never be compacted.

**Cause.** Nothing limited how far the log preceded the store, and the log writer retried more often than RocksDB.

**Open.** No fix has been tried yet.

**Test.** `SpaceShortageTest.appendsWaitWhileTheUnappliedLogExceedsTheFreeSpace`, expected to fail.
