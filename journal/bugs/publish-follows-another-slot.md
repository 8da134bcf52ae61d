# A gateway's `PUBLISH` followed the move of another channel's slot

**Found by** an independent test of [batched messages](publish-pipeline-outlasts-stop.md), before their release.

**How it showed.** One connection published numbers to a channel whose slot never moved. The slot of another of its channels moved, while the subscriber's gateway lost packets from the target group. Number 5,490 arrived after 7,049.

**Cause.** A message took the slot of the connection's previous one, however old, if the slot map had both in one group. After a move of that slot it committed in the new group, and later ones in the old group again. Groups have no order among them.

**Fix.** A message shares a slot only while an earlier request is unanswered. So single messages, and pipelines to one channel, use their own slot, at no cost.

**What remains.** A pipeline to several channels still shares one. A complete fix needs a batch that names every channel's slot, which the leader checks. Without shared slots, each change of channel waits for a commit.

**Tests.** `SequencerTest.messageOutsideAPipelineGoesToTheSlotOfItsChannel`. Its `pipelinedMessageDoesNotDependOnTheSlotOfAnotherChannel` is expected to fail.
