# Draining a queue through a gateway frees no disk space

**Found by** an independent test of the limits.

**How it shows.** Jobs of 100 KiB brought a group to its disk reserve. After a consumer had popped them all through a gateway, the group still refused every `SET` for the 60 s of the test. The same pops at the leader returned the space.

**Cause.** A router sends each write with a token, which keeps the reply for the token window. The reply to a pop is the removed value. `DataGrowth` admits pops below the reserve all the same, so they even use it up.

**Open.** No fix has been tried yet. Routers could acknowledge the replies that they have received, so that their tokens drop the content. The test would then have to send those acknowledgements.

**Test.** `SpaceShortageTest.popsWithTokensDoNotWriteTheQueueIntoTheReserve`, expected to fail.
