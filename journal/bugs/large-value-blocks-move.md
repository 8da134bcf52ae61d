# One large value inflated a slot's size, and a move was refused

**Found by** an independent test of the operator's tools.

**How it showed.** A hash tag had 100,000 values of 100 bytes, and one of 4 MiB whose key sorted first: 15 MiB in all. `rebalance` and `move-slots` said that the target needed 25,282 MiB free.

**Cause.** Each slot got an equal share of a 32 MiB sample, here 4 KiB of rows, whose mean size was multiplied by the slot's key count.

**First fix.** Up to four further rounds share 32 MiB of rows by the estimated sizes, so a slot that appears large is read further, here to its end.

Omitting a sample's largest record was rejected, because it underestimates a slot in which some share of the values is large. So was scaling all slots down to the size of the store: the sizes are uncompressed, and the correct estimates would shrink too.

**Cost.** If the slots are uneven, a measurement reads up to 128 MiB more. If they are even, it reads nothing more.

**Second fix.** In slots with far more than 32 MiB of rows, a large first value was still multiplied. The first quarter to half of a sample is now counted once, and only the rest is extrapolated.
Records are skipped by position and not by size, so a slot in which some share of the values is large is not underestimated on average.

**Third fix.** A string that outweighs the rest of the extrapolated part is omitted after all. Such a value is in a blob file, and the estimate adds whatever the blob files hold beyond it, so common large values still count.

**Fourth fix.** Such a collection is omitted too. Its chunks are in blob files. For its element rows, the size on disk of the slot's other element rows bounds how many like it are assumed.

**Open.** Several large values in the later part of a sample are still multiplied. Only exact byte counts for each slot would remove that error.

**Tests.** `SlotSizesTest`, in which `twoLargeValuesAtTheEndOfASampleDoNotInflateTheirSlot` is expected to fail.
