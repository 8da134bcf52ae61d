# One read at the connection limit closed a working write connection

**Found by** an independent test of the clients, after the fix for the [refresh](refresh-at-connection-limit.md).

**How it showed.** The leader was at its connection limit. A Java client that wrote from 8 threads submitted one `GET`, and all 8 writes failed after 10 s.

**Cause.** The refused read connection had a call, so it counted as a failure of the leader. The client closed its write connection, and another application took the free one.

**Fix.** A connection that was never established does not count against the leader while another is established. Its calls back off, which also probes the other members.
A handshake error other than `ERR`, such as `ROLLEDBACK`, still counts.

**Cost.** The read waits until the leader accepts a connection, or times out.

**Test.** `RejoinClientTest.keepsItsWriteConnectionWhenTheReadConnectionIsRefused`.
