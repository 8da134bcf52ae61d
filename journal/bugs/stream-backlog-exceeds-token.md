# Through a router, a consumer group with a backlog gets no entries

**Found by** an independent test of the limits.

**How it shows.** `XREADGROUP` on 1,000 entries of 100 fields gets `ERR the reply has more than 200000 elements` in every attempt. `XAUTOCLAIM` fails likewise on 100 entries of 250 KB. Both work at the leader.

**Cause.** The reply must fit into the router's token. `ReadCommands.BatchLimit` bounds the entries and their bytes, but not their elements. The claims bound neither bytes nor elements.

**Open.** No fix has been tried yet. One limit on entries, bytes and elements should end the replies of all three commands.

**Tests.** `StreamsTest.groupReadWithATokenReturnsEntriesOfManyFields` and `claimWithATokenReturnsLargeEntries`, expected to fail.
