# Overwrites of large values grow a store that also has small values

**Found by** an independent test of disk faults.

**How it showed.** With 290 MiB of small values, overwrites of 20 KiB values kept the store at 2.3 to 3.5 times its live data.

**Cause.** Probably, obsolete references in the last level keep the oldest blob files, and new references are too small to trigger a compaction into that level. The test imitates this by turning automatic compactions off.

**Open.** No fix has been tried yet.

**Test.** `BlobGarbageTest.overwritesOfTheLargeValuesKeepTheStoreBelowTwiceItsData`, expected to fail.
