# A pipeline got a hole after a pause

**Found by** the project's own review, and shown on real processes by an independent test with a history checker.

**Symptom.** A write was refused or redirected. A later write of the connection was executed, although the client had read nothing.

**Cause.** A refusal ended after 100 ms without input, and a slot's redirection after 2 s. No timer can know that the client has read the error.

**Fix.** The connection remembers every refusal and redirection, and executes no write that would pass one. It closes before that write's reply, so that libraries send the write on a new connection.
Within a transaction, or if only a slot is concerned, it sends an error first: a library would resend `EXEC` without its `WATCH`, and redis-py repeats a whole pipeline after a closed connection, with its executed writes.
redis-py's connections [stay open](redis-py-asyncio-doubles-when-slot-returns.md).
The simulator now checks for holes across pauses. It accepts a closed connection only after 450 ms of refusals, as before, or if a write was not executed behind a refused one that it must not pass.

A first version closed the connection right after the error. It was dropped, because it also ended the read that finds out an unknown outcome.

**What remains.** A library that resends on a new connection passes the refusal; the server cannot link the two.

**Cost.** A client that does not reconnect by itself must do so after a refusal, or declare `independent-writes`. Errors that reached the application in one run of each build, with the manual's settings
at that time and a load average above 100, through 12 leader transfers, 6 moves of the slot in use, and 3 lost quorums of 4 s:

| Library (callers) | Transfers, before | After | Moves, before | After | Lost quorums, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Jedis (8) | 0 | 0 | 0 | 0 | 24 | 23 |
| Lettuce (8) | 0 | 0 | 0 | 0 | 112 | 104 |
| ioredis (8) | 0 | 0 | 0 | 0 | 48 | 48 |
| node-redis (8) | 2 | 7 | 0 | 0 | 53 | 59 |
| redis-py (1) | 0 | 0 | 0 | 0 | 6 | 6 |

Pipelines of these libraries and latency were not measured. Jedis's pipelines do not retry after a closed connection.

**Test.** `PipelineOrderTest`, and the mutants `WRITE_PASSES_AN_UNREAD_REFUSAL`, `EVERY_REFUSAL_CLOSES_THE_CONNECTION` and `EVERY_WRITE_CLOSES_THE_CONNECTION`. `ReconnectionTest.resentWriteDoesNotPassARefusedOne`, expected to fail, shows what remains.
`PipelineOrderTest.connectionWithoutPipelinesStaysOpenWhenItsRedirectedSlotReturns`, expected to fail, shows the cost.
