# redis-py's asyncio client applies a write twice when a slot returns to a group

**Found by** an independent test of the [fix of pipeline holes](pipeline-hole.md), which causes it. **Open.**

**How it showed.** Eight tasks sent `INCR` while one slot moved to another group and back. In three runs, 1 to 3 of about 900 calls counted twice. ad7e6fde had none in two runs.

**Cause,** inferred from both sources. The server closes a connection that writes to a slot for which it once redirected a write. The library then closes its other connections too, and resends their writes.

**Why the fix stays.** Without it, any library's pipeline can get a hole. Sparing connections that never had two requests in flight would not be safe: a pipeline with a pause looks the same.

**Tests,** both expected to fail. `PipelineRefusalTest.connectionWithoutPipelinesStaysOpenWhenItsRedirectedSlotReturns` shows the close, and
`ReconnectionTest.writeThatIsResentAfterAnUnreadReplyIsAppliedOnce` the repeat. The first contradicts `redirectionCoversASlotThatArrivesMuchLater`, unless the server learns that the redirection was read. No test runs the asyncio client.
