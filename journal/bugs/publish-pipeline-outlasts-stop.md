# A pipeline of messages outlasts a gateway's stop

**Found by** an independent test of the gateway's connections.

**How it shows.** redis-py published to 30,000 channels in one pipeline, while its gateway was restarted. On an overloaded machine that took 152 s, and 2,265 messages arrived twice. Release 0.3.0 took 1.1 s, and repeated none.

**Cause.** Since [messages are ordered with all commands](publish-overtakes-pipelined-write.md), each change of channel waits for a commit. The stop's deadline discards the unread rest of the pipeline, and redis-py then repeats all of it.

**Open.** No fix has been tried yet. Consecutive messages whose channels are in one group could share a batch.

**Test.** `SequencerTest.messagesOfManyChannelsNeedFewCommits`, an expected failure.
