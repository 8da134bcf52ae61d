# Command.withSlot read the slot's former owner

**Found by** an independent test of the clients.

**Symptom.** Long after a slot had moved, `SCAN` with `withSlot` returned a complete, empty result.

**Cause.** The slot only selected a group from the cached slot map. The request did not name it, so no group redirected.

**Fix.** `OwnerCheck` pipelines an `EXISTS` on a key of the slot before and after the read, and a redirection of either repeats the call at the owner. That works with every server version.

**Cost.** Two small reads for each such call.

**Test.** `RejoinClientTest.readWithASlotFollowsThatSlot`.
