# A subscriber missed a message around a slot move

**Found by** an independent test of recorded histories.

**How it showed.** Three times, on a connection that stayed open: after its leader was paused during the move; after the slot had moved away and back while another client subscribed; and, in the simulator, after a jump of the new owner's monotonic clock.

**Cause.** The reader chose its start in the new owner's log by a time: the last at which the old owner had called its reply complete. A deposed leader said so too, and a clock could err. A group that served no followed slot at that moment was read from its end, although it had served one before.

**Fix.** No time takes part. `FollowedSlots` keeps the epoch in which each slot was first read. `RJ.MESSAGES START` lists the group's claims to slots, each with its epoch and the index before it, from the ownership rows that `MessageLog` has applied.
Every new reader starts before its group's first claim to a followed slot in a later epoch, whatever made it start. If that claim precedes the buffer, the subscribers are closed. A stale answer can only make a reader start earlier.
A position for each slot range was not needed, since a group is read for as long as the hub runs. Confirming the leadership for each read would have fixed only the first case, at the cost of a round.

A ballot erases the record of a release, so a group that has restarted since can lack a claim. The reader therefore asks the recipient of every release, also one that it already reads, and closes the subscribers unless that confirms the slots.

The first version sent the claims as nested arrays, and repeated the rests of split ranges. In one of 10,000 seeds, 105085, a replica without free memory refused that reply for good, which stopped the deliveries. A claim now takes 20 bytes. Those seeds then passed, and closed 593 of 21,079 subscriptions.

**Cost.** The reply grows by the group's ranges; old readers ignore them. With a leader of 0.3.0, a move closes the subscribers. A restarted recipient no longer closes them unless it acquired the slot before its start.

**Test.** `FollowedSlotsTest`, `OpenSeedsTest.subscriberMissesNoMessageIfAClockJumpsInASlotMove`, and two mutants in `ChannelMutationTest`.
