# The old volumes of a removed group served again

**Found by** an independent test on real processes.

**Symptom.** A lost group was rebuilt, emptied and removed. Its observers later replaced their volumes, one at a time. The lost machines then started with their old volumes and their old `group-changes`,
recovered, and served slots that another group owned.

**Cause.** Only the watermark of the rebuilt history stopped them, and a removed group does not refill it on a new volume. An empty answer counted towards the quorum of observers.

**Fix.** A replica does not answer a group that its `group-changes` has removed, so that group never recovers.

**Test.** `WatermarkSyncTest.observersDoNotAnswerAGroupThatWasRemoved`.
