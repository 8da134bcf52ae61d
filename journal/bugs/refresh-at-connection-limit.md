# A watermark's refresh closed a working connection

**Found by** an independent test of the fix for [watermarks in a burst](watermark-waits-behind-burst.md), which caused it.

**How it showed.** The leader was at its connection limit. A connected client began to write from 64 threads, and all 64 calls failed after 10 s.

**Cause.** The refresh opened a read connection. Its refusal counted as a failure of the leader, so the client closed its write connection, and another application took its place.

**Fix.** The end of a connection without calls does not count against the leader while another connection to it remains. Until a new connection is established, the refresh is also sent on the existing one.

**Cost.** At the limit, a client with a backlog tries a new connection for each refresh.

**Test.** `RejoinClientTest.keepsItsLeaderWhenTheConnectionOfARefreshIsRefused`.
