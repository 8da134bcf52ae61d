# A transaction's limits counted rows that its result did not need

**Found by** an independent test of the earlier fixes of those limits.

**How it showed.** Of 200 `COPY h h2 REPLACE` of a hash with 2,000 fields, 65 were applied. In 1,000 rounds of `SETBIT` and a `GETRANGE` of 3 kB on a value of 125 kB, 343 reads failed.

**Cause.** The fields of a replaced copy stayed in the entry, before the range deletion that covered them. Each streamed part of a reply pinned a whole changed row, or every changed chunk of its value.

**Fix.** A range deletion of fields discards the transaction's own rows in it. A reply copies a part of a changed row instead of pinning it, and pins only the chunks that it reads.
Always copying would fail many reads of one unchanged row, which share a pin, so at most half of each change is copied.

**Cost.** A transaction that copies half of a row and then pins it counts 1.5 times the row. The fields of a hash of up to 256 are still deleted one by one, and those deletions count.

**Tests.** `TransactionLimitsTest.repeatedCopiesOfALargeHashCountOnce` and `partOfAChangedValueCountsOnlyItsLength`.
