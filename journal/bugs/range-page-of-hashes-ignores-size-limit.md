# An `RJ.RANGE` page of large hashes did not end at 1 MiB

**Found by** an independent test of the commands.

**Symptom.** Pages of hashes of 50 kB had up to 956 rows and 46 MiB.

**Cause.** The size of a streamed hash was estimated from its inlined elements, and past 384 KiB of reply it had none.

**Fix.** The page measures a streamed hash by the lengths of its rows, up to the rest of the page. A size in the hash's record would have changed the format.

**Cost.** The rows of at most 1 MiB of each page are scanned twice.

**Test.** `CommandCostTest.rangePageOfStreamedHashesEndsAtItsSizeLimit`.
