# Rows of 8 MiB delayed a move by a minute

**Found by** an independent test of the operator's tools. It was a regression from the sampling of blob files.

**How it showed.** With ten rows of 8 MiB without chunks, from format 1 or from replies of `RJ.ONCE`, `move-slots` took 65 s on a loaded machine. Its size estimates exceeded the timeout of a request, and were repeated.

**Cause.** Each of `BlobSampler`'s 512 samples searched for the start of its row, and read that row, whatever its size.

**Fix.** An estimate reads each record once. It takes the samples in random order, ends after 128 MiB of records, and scales the result.

**Cost.** With many rows of 8 MiB, an estimate rests on as few as 16 of them. Chunked values never reach the limit.

**Test.** `BlobSlotSizesTest.estimateReadsEachLargeRowOnceAndAtMost128MiB`.
