# A pipeline of messages outlasts a gateway's stop

**Found by** an independent test of the gateway's connections.

**How it shows.** redis-py published to 30,000 channels in one pipeline, while its gateway was restarted. On an overloaded machine that took 152 s, and 2,265 messages arrived twice. Release 0.3.0 took 1.1 s, and repeated none.

**Cause.** Since [messages are ordered with all commands](publish-overtakes-pipelined-write.md), each change of channel waits for a commit. The stop's deadline discards the unread rest of the pipeline, and redis-py then repeats all of it.

**Fix.** A stop [answers a redis-py pipeline to its end](gateway-stop-cuts-pipeline.md), so nothing is repeated.
`RequestPlanner` sends a pipelined `PUBLISH` to the slot of the previous one if the slot map has both in one group. That slot's queue batches them in order, and each channel's messages still commit in its group, [unless that slot moves](publish-follows-another-slot.md).

With one group, redis-py published pipelines of 100 to distinct channels at 24,300, 26,000 and 38,900 messages a second, against 570, 620 and 1,320 before. The runs alternated, on the JVM, on four CPUs of a machine with a load of about 55.

**What remains.** Each change of group waits for a commit, and for `SPUBLISH`, whose channel is a key, each change of slot. Random channels in `n` groups give batches of `n / (n - 1)` messages, so only a cluster of one group regains the speed.
Two groups cannot commit concurrently without letting a later message pass a failed one. One group for a whole pipeline would let a channel's messages from successive pipelines commit in different groups, and arrive in either order.

**Tests.** `SequencerTest.consecutiveMessagesOfOneGroupShareABatch`. Its `messagesOfManyChannelsNeedFewCommits`, with two groups, is expected to fail.
