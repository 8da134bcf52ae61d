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

Through a gateway with one thread, on the JVM, with one client and pipelines of 50 to 200 commands, in three alternating runs on four contended cores. The new build also has the other changes to routers, and unrelated fixes.

| Request | Leader's CPU time before, µs | After | Gateway's before | After | Token bytes before | After |
| --- | --- | --- | --- | --- | --- | --- |
| `SET` of 100 bytes and `GET` | 21, 20, 22 | 18, 19, 21 | 8.0, 7.1, 7.6 | 7.1, 7.2, 7.7 | 10 | 10 |
| `GETSET` of 1 KB | 58, 53, 52 | 59, 57, 66 | 12, 15, 13 | 17, 15, 15 | 1,029 to 2,055 | 62 to 138 |
| `GETSET` of 15 KB | 360, 287, 340 | 293, 297, 323 | 183, 183, 140 | 90, 93, 77 | 29,810 | 137 |

The metric of token bytes lags, so most of those figures include the warm-up, and are twice the true ones. The gateway's gain at 15 KB is unexplained.

**Tests.** `SpaceShortageTest.forgottenReplyIsDroppedButItsPopDoesNotRunAgain`, `TokenTableTest.forgottenRepliesLeaveRoomForNewTokensAndALaterLeaderKnowsTheirTokens`, `RejoinClientTest.largeReplyOfAWriteIsAcknowledged`, and a mutant in `GatewayMutationTest`.
They replace an expected failure that counted the bytes of the log, which no acknowledgement can lower.
