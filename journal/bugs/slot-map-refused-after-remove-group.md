# After `remove-group`, one waiting group keeps cluster clients out of all groups

**Found by** an independent test of a whole site.

**How it shows.** An added group had taken a removed group's slots. After a cold restart it waited for a member, and the replicas of all healthy groups refused `CLUSTER SLOTS`.

**Cause.** Only serving leaders publish claims, and no other group knew of the move. The map therefore omits a listed group, whose answer `SlotMapConfirmer` then needs.

**Fix.** The map gives such slots to the listed groups that it omits and that have published no view. The rule for confirming a map is unchanged, and holds because every listed group is then in it.
Claims from replicas without a leader were rejected: they need a new message, and fail if the whole group is down or its stores were not flushed.

**Cost.** Until those groups serve, a client may send a request to the wrong one of them, and a scan fails although such a group may be empty.

**Test.** `SlotMapConfirmerTest.confirmsWhileTheSuccessorOfARemovedGroupHasNoLeader`.
