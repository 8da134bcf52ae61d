# A planned restart makes redis-py's asyncio client apply other groups' writes twice

**Found by** an independent test of the clients: 14 to 16 doubled writes in 4 restarts, and 23 on ad7e6fde.

**Cause.** A pipeline takes an idle connection to the stopped process. Before its retry, `PipelineStrategy.execute` closes the connections to all nodes, and the other tasks send their writes again.

**Open with the library's retries.** A process that exits cannot keep its connections, and the other groups [cannot recognize a repeat](resent-requests-on-a-new-connection.md).

**How to avoid it.** The manual now turns this client's retries off. In one run with that setting, none of 66,083 single writes was doubled, and two pipelines failed with `ConnectionError`.
The reproduction still reported the pipeline behind each of those, whose counters had advanced unequally: a failed pipeline is applied in the groups that it has reached.

**Test.** `ReconnectionTest.writeThatIsResentAfterAnUnreadReplyIsAppliedOnce`, expected to fail.
