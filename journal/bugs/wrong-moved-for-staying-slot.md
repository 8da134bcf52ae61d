# A move's target redirected a write to a slot that stays

**Found by** an independent test of slot moves.

**How it showed.** A connection had a write redirected, and wrote to that slot again after the group had acquired it. The write behind it, to another slot of the group, got `MOVED` to the move's source. No data was affected.

**Cause.** The repeated redirection opened a refusal for all slots, and each got the owner of the last redirected slot. A redirection to another group also replaced an earlier one to this group's leader.

**Fix.** The repeated redirection stops only its slot. Its reply still waits for the client's pause, so that the retry finds the connection closed. A redirection to this group's leader takes precedence.

**Cost.** None.

**Tests.** `SlotMoveTest.writeToASlotThatStaysAtTheTargetIsNotRedirectedToTheSource` and `PipelineOrderTest.writeToASlotThatStaysIsExecutedBehindOneToAReturnedSlot`.
`MoveTargetRoutingTest` runs the case on real processes.
