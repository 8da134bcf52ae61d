# Through a router, a consumer group with a backlog gets no entries

**Found by** an independent test of the limits.

**How it shows.** `XREADGROUP` on 1,000 entries of 100 fields gets `ERR the reply has more than 200000 elements` in every attempt. `XAUTOCLAIM` fails likewise on 100 entries of 250 KB. Both work at the leader.

**Cause.** The reply must fit into the router's token. `ReadCommands.BatchLimit` bounds the entries and their bytes, but not their elements. The claims bound neither bytes nor elements.

**Fix.** `EntryBudget` ends the reply of `XREADGROUP` and `XAUTOCLAIM` after 8 MiB or 300,000 elements, with or without a token. A token [takes more](transaction-reply-exceeds-token.md) than that. `XCLAIM` is unchanged: its caller lists the entries, and would not notice that some were skipped.

**Cost.** A direct client can get a shorter batch than before. The entries of a reply of over 600 KB are read twice, to count their fields.

**Tests.** `StreamsTest.groupReadWithATokenReturnsEntriesOfManyFields`, `claimWithATokenReturnsLargeEntries` and `groupReadAndClaimEndAtTheSameNumberOfElementsWithAndWithoutAToken`.
