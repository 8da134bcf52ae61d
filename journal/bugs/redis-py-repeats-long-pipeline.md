# A planned restart made redis-py apply the answered writes of a long pipeline twice

**Found by** an independent test of the clients: 38 to 40 of 500 increments counted twice, in each of 3 pipelines that took 7.5 s to send.

**Cause.** Two seconds into the drain, the server discarded further input and closed the connection. redis-py then repeats every command for that node, also the answered ones.
The close after 500 ms without a pause behind a refusal was the same mistake.

**Fix.** The drain goes on answering a connection of redis-py that has written, until its call ends or it stalls. Behind a refusal, the server waits for that library's pause, which ends each of its calls.

**What remains.** A pipeline that stalls for 2 s between two requests, or for 500 ms within its first KiB, is still cut off. One that takes over 60 s more to send [now fails](gateway-stop-cuts-pipeline.md) instead.

**Cost.** A stop takes as long as such a pipeline, up to 60 s.

**Tests.** `RoutingTest.drainAnswersTheRestOfAPipelineThatRedisPyIsSending` and `PipelineOrderTest.longPipelineOfRedisPyIsAnsweredToItsEndBehindARefusal`. The reproduction had no doubled write in 3 pipelines.
`RoutingTest.drainAnswersAPipelineOfRedisPyThatStallsBetweenTwoRequests` is expected to fail.
