# A rollback of all groups to before a move passed a Java client's watermarks

**Found by** reading the code, and reproduced on real processes.

**Symptom.** A client wrote a key at the target of a move. All volumes were restored from before the move, and the source served the old value without `ROLLEDBACK`.

**Cause.** A call was checked only against the watermark of the slot's present owner. A client that started after the move had none.

**Fix.** `RJ.WATERMARK` lists the slots that the leader serves, with their epochs. The client keeps each slot's latest owner, also in saved watermarks.
A call to another group first reads that group's epoch between two reads of the slot, and gets `ROLLEDBACK` if it is lower. The client also refreshes the watermark of a former owner.
Disputed slots are not listed, since their resolution can leave an owner with a lower epoch.

**Failed attempt.** The client held a new owner's calls until the previous owner had passed a probe. After an ordinary move, they timed out while the source had no leader.

**Rejected.** The target could store the source's position at the release. Its mark would expire after 1,024 leaders, and every new client would then get `ROLLEDBACK`.

**Cost.** A refresh has about 20 more bytes per range. Calls take one more round trip until the client has a watermark of a slot's new owner, unless the slot comes from its initial owner.
A forced recovery that leaves a slot with another group in a lower epoch, such as one that loses a claim, gives `ROLLEDBACK` to the clients that saw the higher one. The check needs this release on both leaders.
An independent test of the change showed that a client of ad7e6fde cannot use a watermark that this client saved after a move: its calls to that group time out. The changelog has the upgrade step.

**Tests.** `JavaClientTest.clientThatNeverUsedTheSourceDetectsARollbackToBeforeAMove`, `SlotEpochsTest` and `RejoinClientTest.watermarkOfAFormerOwnerCoversItsReleaseOfTheSlots`.
`rollbackToBeforeAMoveIsDetectedWithoutSlotEpochs`, expected to fail, has a leader of an earlier release.

**Outcome.** A leader without slot epochs has peer protocol 2 or lower, and can no longer be part of a cluster. See [the deletion](../older-peers.md).
The two tests of `RejoinClientTest` were deleted with the [polling](../router-protocol.md#the-watermark): the epochs now arrive with the first reply.
