# A reused address hid a group from `SCAN` and `FLUSHALL`

- **Found by** an independent test of a whole site.
- **Symptom:** a member was down, and a member of another group got its address. A new redis-py client scanned 300 of 400 keys, and its `flushall` succeeded but left 100.
- **Cause:** a group's view keeps the last address of a stopped member, so the slot map listed one address in two groups. Libraries know a node only by its address.
- **Fix:** while a replica confirms its slot map, it connects to each leader whose address another group lists too (`AddressVerifier`). The handshake proves the name. A leader that is not reached is listed with port 1, and a follower with such an address is omitted.
  Routers get the unfiltered map, since they check the group of every connection.
- **Rejected:** preferring a leader to a follower is wrong if the leader's group is down. The order in which views arrive says nothing after a restart. Refusing the map would keep new clients out of all groups.
- **Cost:** during such a conflict a slot map takes up to 500 ms longer, and a replica opens one connection for each such leader, at most twice a second.
- **Limit:** a client whose map is older than the reuse still sends a command without a key to the wrong group.
- **Tests:** `SlotMapConfirmerTest.reusedAddressIsListedOnlyForTheLeaderThatAnswersThere` and `TopologyRepliesTest.listsNoUnverifiedAddressOfTwoGroupsExceptForARouter`.
