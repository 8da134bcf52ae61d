# A follower's unapplied log took all free space

**Found by** an independent test of disk faults.

**How it showed.** A follower with a full or slow disk filled every freed byte with log segments. Its store could then never flush, so the log could never be compacted.

**Cause.** Nothing limited how far the log preceded the store, and the log writer retried more often than RocksDB.

**Fix.** While an apply is pending, an append waits if that apply lacks space, or if the unflushed log is larger than the free space. Only committed entries are applied, so no append waits for its own commit.

**Cost.** A member whose store is out of space stops acknowledging at once, although its log may have room. On a nearly full disk, appends alternate with applies.

**Test.** `SpaceShortageTest.appendsWaitWhileTheUnappliedLogExceedsTheFreeSpace`.
