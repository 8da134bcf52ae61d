# A router's first partitioned lookup needs an unrelated group

**Found by** an independent test of histories under faults.

**How it shows.** With one of two groups down, 5 to 7 of 10 new gateways answered their first lookup with `NOTAPPLIED RJ.CATALOG timed out`, although the tag and the record were in the other group.

**Cause.** `PartitionedSearch.start` requests the index's definition from the owner of one random slot, until the timeout.

**Open.** No fix has been tried yet. It should ask another group after a short delay, and take the first answer.

**Test.** `PartitionedSearchTest.firstLookupNeedsNoUnrelatedGroup`, expected to fail.
