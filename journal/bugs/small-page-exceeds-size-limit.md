# A page of small hits fails because of large records behind it

**Found by** an independent test of the indexes.

**How it shows.** A sorted query for ten small hashes got `ERR the hits exceed 33554432 bytes`, because another group had ten matches of 4 MB that sorted behind them.

**Cause.** Each group applies the limit to its own first hits, and the router to each state of its merge.

**Open.** No fix has been tried yet. A group should cut its page at the limit and mark it. The query would then fail only if the merged page reaches beyond a cut.

**Test.** `GatewayCommandsTest.pageOfSmallHitsIsNotRefusedForLargeRecordsBehindIt`, expected to fail.
