# One read at the connection limit closes a working write connection

**Found by** an independent test of the clients, after the fix for the [refresh](refresh-at-connection-limit.md).

**How it showed.** The leader was at its connection limit. A Java client that wrote from 8 threads submitted one `GET`, and all 8 writes failed after 10 s.

**Cause.** The refused read connection had a call, so it counted as a failure of the leader. The client closed its write connection, and another application took the free one.

**Failed attempt.** A connection that was never established no longer counted against the leader while another was established. That kept the writers running, but an independent test of the change found three new bugs:

- A client with an idle read connection could not write at the limit, even without a competing application.
- Refused reads caused 2,200 to 2,700 connection attempts a second, instead of 488.
- Beside a half-open connection, reads timed out instead of reporting `ROLLEDBACK`.

It was undone, and the bug is **open**. Not tried: sending the refused calls on the established connection, which must keep the order of writes when the other reopens.

**Test.** `RejoinClientTest.keepsItsWriteConnectionWhenTheReadConnectionIsRefused` is expected to fail.

**Outcome.** Fixed. Reads and writes [share one connection](../router-protocol.md#connections), and a second is optional: if it is refused, its calls use the first, and none is tried for a second.
The test is now `readsAndWritesShareTheEstablishedConnectionAtTheConnectionLimit`.
