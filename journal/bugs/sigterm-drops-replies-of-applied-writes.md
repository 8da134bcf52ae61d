# A planned restart dropped the replies of applied writes

**Found by** an independent test of the record commands, with 15 MB of replies before an `INCR` on a link of 2 MB/s.

**Symptom.** The connection closed after 72 of 151 replies. ioredis sent the `INCR` again, and it counted twice.

**Cause.** Two seconds into the drain, every connection was closed with whatever it had not sent. An aborted forwarding stream dropped finished replies too, and input
that reaches a closed socket discards its output.

**Fix.** At that time, unfinished reads are redirected, which shortens the rest. A connection that has written stays open while its client takes replies. `GracefulClose` then shuts down the
output, and closes once the kernel reports that the client has acknowledged everything. Waiting for the client's own close would not work: idle pooled connections never close.
An abort sends the replies before the first unanswered request.

**What remains.** A client that takes nothing for 10 s, or needs over 60 s, loses its replies. So does a connection that is evicted for holding scarce memory, since the unsent replies are that memory.
A stop cannot both end in a bounded time and wait for such a client. `RoutingTest.clientThatStallsDuringADrainGetsTheReplyOfItsWrite`, expected to fail, shows it.

**Cost.** A stop takes up to 10 s longer if such a client has stalled, and up to 60 s if it is slow.

**Test.** `RoutingTest.deliversTheReplyOfAWriteBehindLargeRepliesWhenDrainTimesOut`.
