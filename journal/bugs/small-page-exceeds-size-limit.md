# A page of small hits fails because of large records behind it

**Found by** an independent test of the indexes.

**How it shows.** A sorted query for ten small hashes got `ERR the hits exceed 33554432 bytes`, because another group had ten matches of 4 MB that sorted behind them.

**Cause.** Each group applies the limit to its own first hits, and the router to each state of its merge.

**Fix.** After that error, the router repeats the query without content, and has the owners of the page's keys evaluate it again with `RJ.MATCH`. If a hit has changed meanwhile, it starts over, up to three times.
Letting a group cut its page was rejected: an earlier router would take that page for complete, and each group would still send 32 MiB.

**Cost.** Such a query takes three rounds, and so does one whose page really is too large. Other queries are unchanged, and so is the protocol.

**Test.** `GatewayCommandsTest.pageOfSmallHitsIsNotRefusedForLargeRecordsBehindIt`.
