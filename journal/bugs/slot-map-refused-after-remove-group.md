# After `remove-group`, one waiting group keeps cluster clients out of all groups

**Found by** an independent test of a whole site.

**How it shows.** An added group had taken a removed group's slots. After a cold restart it waited for a member, and the replicas of all healthy groups refused `CLUSTER SLOTS`.

**Cause.** Only serving leaders publish claims, and no other group knew of the move. The map therefore omits a listed group, whose answer `SlotMapConfirmer` then needs.

**Open.** No fix has been tried yet. A replica without a leader could publish its applied claims as hints.

**Test.** `SlotMapConfirmerTest.confirmsWhileTheSuccessorOfARemovedGroupHasNoLeader` is expected to fail.
