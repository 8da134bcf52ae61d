# Deleting a few large values frees no disk space

**Found by** an independent test of disk faults.

**How it showed.** After all values of 40 KiB were deleted beside as many small keys, each idle store kept 194 MiB for under 1 MiB of data.

**Cause.** Both triggers of a compaction count rows. The store does not know how many bytes a deletion frees.

**Open.** No fix has been tried yet.

**Test.** `BlobGarbageTest.deletionOfTheLargeValuesFreesTheirSpace`, expected to fail.
