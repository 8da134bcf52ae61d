# A read in a redis-py pipeline overtook the redirected write before it

**Found by** an independent test of the [fix of pipeline holes](pipeline-hole.md), which caused it.

**How it showed.** Threads shared one redis-py cluster client, and a slot or a leadership moved away and back. The pipeline `SET k; GET k` then returned `OK` and the previous value, in 6 to 9 of 60 tries with values of 1,100 bytes.

**Cause.** A connection repeated an earlier `MOVED` only for writes. The `GET` ran, and the library then resent the `SET`.

**Fix.** A read is stopped by the same record of redirections as a write, for as long, and in the same way: an error that waits for the client's pause, or a close.
A read without a key is stopped by a redirection to this group's leader, and gets `NOTAPPLIED` behind a request for a slot that has returned.
Reads behind `NOTAPPLIED` and `UNKNOWNOUTCOME` go on: no library resends those writes, so the application sees the error, and the read is how it finds out the outcome.

**Failed attempt.** The first one redirected only the reads that arrive before the client's next pause. It needed a second set of rules for when a pipeline ends, and left 7 of 60 reads stale in one mode.

**Rerun.** With redis-py 7.4, 24 threads, 12 slot moves and 12 leader changes, 58 reads behind their write on one connection were stale before the fix, and none after it, in one run each.

**What remains.** Other stale reads had another cause: the library had [sent the two commands to different nodes](redis-py-splits-pipeline.md).

**Cost.** A connection that had a write redirected is now closed by its first read that this process would execute, not only by its first write.

**The simulator missed it.** It now checks that no read has a result behind a redirected write. A second reader also found that one blocked write excused every later close of its connection.
It now does so only until the server answers something that the client sent after that refusal.
That rule alone failed in 1 of 3,000 seeds: a full queue makes the server send the error before the pause. So an operation with others in flight behind it keeps its excuse for two intervals of 1 s.

**Tests.** `PipelineOrderTest`, from `redirectsAReadBehindAWriteToAReturnedSlot` to `redisPyGetsRedirectionsForAWholePipelineAfterTheLeadershipReturns`, and the mutant `READ_PASSES_A_REDIRECTED_WRITE`.
