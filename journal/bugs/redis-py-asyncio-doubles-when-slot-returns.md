# redis-py's asyncio client applied a write twice when a slot returned to a group

**Found by** an independent test of the [fix of pipeline holes](pipeline-hole.md), which caused it.

**How it showed.** Eight tasks sent `INCR` while one slot moved to another group and back. In three runs, 1 to 3 of about 900 calls counted twice. ad7e6fde had none in two runs.

**Cause.** The server closed a connection that wrote to a slot for which it had once redirected a write. After a connection error, the library disconnects a copy of its list of free connections,
from which other tasks can still take one, and sends their writes again. After an error in a pipeline it closes all connections.

**Fix.** redis-py names itself with `CLIENT SETINFO`, gives a connection to one call at a time, and reads all replies before the next. `CallEndDetector` recognizes the end of a call:
answered input of at most 1 KiB, or a single request. The next input then proves that the errors were read, and the connection forgets them. After a longer pipeline, the first write that could pass a refusal gets an error instead of a close.

**Rejected.**
- Sparing every connection that never had two requests in flight: a pipeline with pauses sends the same bytes.
- `ASK` to the server itself, with `ASKING` as proof of reading: the asyncio client sends `ASKING` and the write on different connections, and Jedis's pipelines never send it.

**What remains.**
- A connection on which two long pipelines in a row are refused in this way is still closed. So is one that does not send its library's name.
- A pipeline that stalls exactly behind its first request, or within 1 KiB of a point where all was answered, passes for two calls. It then gets a hole if the stall lasts 100 ms and the cause of the refusal ends.
  By its source, redis-py splits a pipeline there only beside a command of over 6,000 bytes, mostly with hiredis. A proxy can split it anywhere.
  `PipelineOrderTest.pipelineOfRedisPyGetsNoHoleAfterAStallBehindItsFirstRequest`, expected to fail, shows it. The server receives the same bytes as in two calls, so refusing them would bring back the closes and the doubled writes.

**Cost.** None was measured.

**Tests.** The three cases with redis-py of `PipelineOrderTest`. The reproduction had no doubled write in 3,633 calls of one run. No test of the project runs the asyncio client.

**Replaced.** `CallEndDetector` is gone: the library now [proves the start of a call](../client-profiles.md), and that test passes. A hole needs four stalls of 100 ms in a row, each behind a single request or at most 1 KiB.
`PipelineOrderTest.pipelineOfRedisPyGetsNoHoleAfterFourStalls`, expected to fail, shows that. `StockClientsTest.countersStayExactWhileTheirSlotAndLeadershipReturn` runs the asyncio client.

**Outcome.** That test passes too: the server [aborts the connection](../client-profiles.md#second-decision-an-abort-instead-of-a-guess) instead of counting stalls.
