# A router's first partitioned lookup needs an unrelated group

**Found by** an independent test of histories under faults.

**How it shows.** With one of two groups down, 5 to 7 of 10 new gateways answered their first lookup with `NOTAPPLIED RJ.CATALOG timed out`, although the tag and the record were in the other group.

**Cause.** `PartitionedSearch.start` requests the index's definition from the owner of one random slot, until the timeout.

**Fix.** It asks the owner of a further random slot every 100 ms, up to 16 in all, and takes the first answer. At a gateway these reads bypass the connection's order, so an unanswered one delays nothing.

**Cost.** An unanswered read is retried until its timeout, after its query has ended.

**Test.** `PartitionedSearchTest.firstLookupNeedsNoUnrelatedGroup`.
