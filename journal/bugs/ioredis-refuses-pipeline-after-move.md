# After a slot move, ioredis refused pipelines for one group

**Found by** an independent test of the clients.

**How it showed.** A pipeline with keys in two ranges of one group failed with "All keys in the pipeline should belong to the same slots allocation group".

**Cause.** `CLUSTER SLOTS` listed followers only in a group's first range. ioredis identifies a group by the whole node list of a range.

**Fix.** Every range lists all members.

**Cost.** A larger reply for a fragmented map: with 16,384 ranges, [8.9 instead of 3.7 MB](../growth.md), as measured before the followers were omitted.

**Test.** `TopologyRepliesTest.listsTheSameNodesForEachRangeOfAGroup`.
