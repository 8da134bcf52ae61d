# Overwrites of large values grew a store that also had small values

**Found by** an independent test of disk faults.

**How it showed.** With 290 MiB of small values, overwrites of 20 KiB values kept the store at 2.3 to 3.5 times its live data.

**Cause.** New references are too small to trigger a compaction into the last level, whose obsolete references therefore never count as garbage. RocksDB's `ComputeFilesMarkedForForcedBlobGC` looks only at the counted garbage of the oldest files.

**Fix.** The [estimate of garbage](mass-deletion-frees-nothing.md) includes those values. After each of seven passes the store had 1.45, 2.09, 1.57, 1.82, 1.88, 1.47 and 1.60 times its data (one run on a busy machine).

**Cost.** Such a store is rewritten each time that two thirds of its size have been overwritten.

**Test.** `BlobGarbageTest.overwritesOfTheLargeValuesKeepTheStoreBelowTwiceItsData`.
