# No feed could be opened while a cluster's slots were scattered

**Found by** an independent test of the clients.

**How it showed.** After 2,000 single slots had moved, every new `rejoindb changes` timed out on the idle cluster.

**Cause.** `FeedStarter` sent one request for each range without a known owner, all to the same group, and each reply listed all ranges.

**Fix.** A step has at most twice as many requests as groups were found so far, plus one. That changes nothing for contiguous slots.

**Cost.** None.

**Test.** `FeedStarterTest.asksEachGroupOnlyAFewTimesIfItsSlotsAreScattered`.
