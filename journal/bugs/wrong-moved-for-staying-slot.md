# A move's target redirects a write to a slot that stays

**Found by** an independent test of slot moves.

**How it showed.** A connection had a write redirected, and without a pause wrote to that slot again after the group had acquired it. The write behind it, to another slot of the group, got `MOVED` to the move's source. No data was affected.

**Cause.** The repeated redirection opens a refusal for all slots, and `PipelineRedirections` answers each with the owner of the last redirected slot.

**Open.** No fix has been tried yet.

**Test.** `SlotMoveTest.writeToASlotThatStaysAtTheTargetIsNotRedirectedToTheSource`, expected to fail.
