# A planned restart dropped the replies of applied writes

**Found by** an independent test of the record commands, with 15 MB of replies before an `INCR` on a link of 2 MB/s.

**Symptom.** The connection closed after 72 of 151 replies. ioredis sent the `INCR` again, and it counted twice.

**Cause.** Two seconds into the drain, every connection was closed with whatever it had not sent. An aborted forwarding stream dropped finished replies too, and input
that reaches a closed socket discards its output.

**Fix.** At that time, unfinished reads are redirected, which shortens the rest. A connection that has written stays open while its client takes replies. `GracefulClose` then shuts down the
output, and closes once the kernel reports that the client has acknowledged everything. Waiting for the client's own close would not work: idle pooled connections never close.
An abort sends the replies before the first unanswered request.

**Second fix.** The first gave up on a client that took nothing for 10 s, and on every client after 60 s. A planned stop now has no deadline while a client takes replies, and allows pauses of 60 s.
It still ends, because the connection accepts no further requests. A hung event loop ends the wait within about two minutes.

**Rejected.** Applying a write only once the earlier replies have been sent would deadlock a client that sends a long pipeline before it reads. Replacing the unsent replies of finished reads with `MOVED` would let those reads see the pipeline's later writes.

**What remains.** A client that takes nothing for 60 s loses its replies. The server cannot tell it from one that will never read, so waiting for it means a stop that may never end.
Nor can the kernel keep the replies after the exit: it discards them at the client's next request. `RoutingTest.clientThatStallsDuringADrainGetsTheReplyOfItsWrite`, expected to fail, shows it.
Replies are also lost at the scheduler's SIGKILL, by default after 75 s, and if a connection is evicted for holding scarce memory, since the unsent replies are that memory.
`SlowPipelineTest.clientThatIsReadingAtTheKillOfAStopGetsTheReplyOfItsWrite`, expected to fail, shows the SIGKILL.

**Cost.** A stop takes up to 60 s longer if a client that has written has stalled or become unreachable, and as long as the slowest such client reads. Other closing connections wait 60 s instead of 10 s too.

**Test.** `RoutingTest.deliversTheReplyOfAWriteBehindLargeRepliesWhenDrainTimesOut` and `drainWaitsForAClientThatPausesForLongerThanTheStallTimeout`, and `SlowPipelineTest.stopWaitsForAClientThatReadsForOverAMinute`.
