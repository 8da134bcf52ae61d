# Draining a queue through a gateway frees no disk space

**Found by** an independent test of the limits.

**How it shows.** Jobs of 100 KiB brought a group to its disk reserve. After a consumer had popped them all through a gateway, the group still refused every `SET` for the 60 s of the test. The same pops at the leader returned the space.

**Cause.** A router sends each write with a token, which keeps the reply for the token window. The reply to a pop is the removed value. `DataGrowth` admits pops below the reserve all the same, so they even use it up.

Reads that a gateway batches behind a write are stored alike, and could fill the token table in minutes.

**Fix.** A router acknowledges each reply of 256 bytes or more with `RJ.FORGET`, after at most 200 ms. The leader replaces the stored reply by a short error, and returns its bytes to the window's limit. The token stays, because a delayed attempt would otherwise run again.
A router acknowledges only tokens that it has generated, and a gateway only once the reply has its memory.

Such a reply now has a row of its own, and the leader remembers the last 65,536 of them. So forgetting is one write without a read, and mostly happens before the row leaves the memtable. Rewriting the shared rows of a run would have needed reads, which move a request to a fork, where token rows cannot change.
Earlier releases read these rows, so the format is unchanged.

**Cost.** Two more rows for each such write. The reply still passes through the log. It stays for the whole window if it has the application's own token, if the leader changes within those 200 ms, or if the router or leader runs 0.3.0.

**Tests.** `SpaceShortageTest.forgottenReplyIsDroppedButItsPopDoesNotRunAgain`, `TokenTableTest.forgottenRepliesLeaveRoomForNewTokensAndALaterLeaderKnowsTheirTokens`, `RejoinClientTest.largeReplyOfAWriteIsAcknowledged`, and a mutant in `GatewayMutationTest`.
They replace an expected failure that counted the bytes of the log, which no acknowledgement can lower.
