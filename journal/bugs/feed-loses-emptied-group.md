# An open feed lost a group without slots when its addresses changed

- **Found by** an independent test of the clients and the feed.
- **Symptom:** a consumer was behind in a group that had been emptied, and whose members then restarted at new addresses. Every poll timed out at an old address.
- **Cause:** the client learns addresses from a group's own members and from `CLUSTER SLOTS`, which omits a group without slots.
- **Fix:** after a topology that omits a group, its waiting calls go to a listed group, whose `OTHERGROUP` names the current addresses.
- **Cost:** one more request for each load of the topology while such a group has no leader.
- **Test:** `ChangeFeedRoutingTest.feedFindsAGroupWithoutSlotsAtItsNewAddress`.
