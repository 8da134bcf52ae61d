# `openFeed` timed out for as long as slots moved

**Found by** a review of the manual.

**Cause.** A feed's first cursors are from different times. `FeedStarter` accepted them only if three rounds of requests saw the same owners.

**Fix.** Cursors that cover each slot once are inconsistent only if a slot has moved twice meanwhile, or a stream has ended. `FeedStartRound` checks just that, by the slots' epochs, against an earlier and a later round.
A round that meets a slot between two owners is skipped, and no longer discards the earlier ones.

**Limits.** A move of slots with different epochs can raise one by more than 1, and then costs another round. With so many concurrent moves that no round covers all slots, the start still times out.

**Test.** `FeedStarterTest.findsAPositionWhileOneSlotMovesInEachRound`. Its `findsAPositionWhileOneSlotMovesBeforeEachRequest` is expected to fail.
