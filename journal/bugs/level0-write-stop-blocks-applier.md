# A compaction that did not fit blocked the applier

**Found by** an independent review of the store, and reproduced in a test.

**How it showed.** With room for flushes but not for a compaction, RocksDB stopped writes at its limit of level-0 files. The apply then never returned, so the member reported no full disk and could not discard or close its store.

**Cause.** RocksDB repeats such a compaction every second, and tells no writer.

**Fix.** A stopped write fails as on a full disk once RocksDB's count of background errors has risen during that stop. A timeout was rejected, since it would report a slow disk as full.

**Cost.** None known.

**Test.** `WriteStallTest.stoppedApplyFailsWhileLevel0CannotBeCompacted`, which needs root for a tmpfs.
