# After a leader's kill, Lettuce's `KEYS` and `FLUSHALL` succeeded without its group

**Found by** an independent test of the clients.

**How it showed.** With a command timeout of 10 s, 5 of 8 calls just after the kill returned about half of the keys, or `OK` while one group kept its keys.

**Cause.** `CLUSTER NODES` omits a dead former leader, so that Lettuce reroutes the commands that wait for it. Lettuce sends those without a key to its default connection, which leads to any node.
That node's group executed the command, and the reply counted for the dead leader's group.

**Fix.** Since version 6.0, Lettuce starts its default connection with `CLUSTER MYID`, and never sends a key on it. In a cluster of several groups, data commands without a key get an error on such a connection.
The call throws, and its repetition goes to the new leader.

**Rejected.** Listing the dead leader would end the rerouting, but every command that waits for it would fail by its timeout, 60 s by default.

**Cost.** A command without a key that an application dispatches itself on the cluster connection, and so to an arbitrary group, is refused too.
So is one on a Lettuce connection to a single node, if the application has sent `CLUSTER MYID` but no key there.

**What remains.** `keysLegacy`, which is the `keys` of Lettuce 6, routes the pattern like a key. It is rerouted to an ordinary connection, on which it looks like any other `KEYS`. Use `SCAN`, or Lettuce 7.
The fix also needs the library's name, which Lettuce sends unless it is turned off.

**Tests.** `ClientRoutingTest.lettuceOmitsNoGroupAfterALeaderIsKilled` and `LibraryRoutingTest.refusesCommandsWithoutAKeyOnTheDefaultConnectionOfLettuce`. In the reproduction, all 8 calls threw.
`StockClientsTest.lettuceSendsALegacyKeysCommandForAKilledLeaderToItsGroup` and `lettuceSendsAKeylessCommandForAKilledLeaderToItsGroup` are expected to fail.

**Outcome.** The rejected option was taken once a gateway existed: `CLUSTER NODES` lists a dead former leader, as Valkey does, and `FormerLeaders` with its probes is gone. A waiting command now fails by its timeout.
The first of those tests became `lettuceSendsALegacyKeysCommandForAKilledLeaderToNoOtherGroup`, and passes. Lettuce still reroutes when a member's address changes, so the check of its default connection stays, and so does the fault of `keysLegacy` in that case.

**Second outcome.** Waiting 60 s blocked every thread of a synchronous application, which is worse than a refused `KEYS`. A dead former leader is omitted again, and the other groups refuse Lettuce's `KEYS` meanwhile.
That is safe only if they know of every omission, so no replica probes by itself: the group's leader publishes it in its view, one tick after a flag that lasts five ticks longer.
A leader that gossip does not reach in that second, or only through release 0.2.0, can still answer a rerouted `keysLegacy`.

Refusing only the first `KEYS` of a connection, or as many as it had answered, was rejected on paper: a call's own part and another call's rerouted one come in any order.
`StockClientsTest.lettuceSendsAWriteForAKilledLeaderToItsSuccessor` is the test.

**Third outcome.** No step waits for gossip now. A rerouted `KEYS` can reach only an owner of its pattern's slot. That group fetches the view of every other leader, with the request that confirms a slot map, and withholds the reply meanwhile.
A replica with an old view could have omitted a leader long after the announcement, so `CLUSTER NODES` fetches the views with omissions too. The announcement now outlasts the omission by 60 s instead of 5, which is the library's default timeout.
It also follows a new address of a former leader, if its successor knows the old one.

| Rejected on paper | Why |
| --- | --- |
| Omitting only after all groups have acknowledged | One group that is down would bring back the wait of 60 s |
| Refusing `KEYS` at that owner always | It would never work with Lettuce 6, whose connections look like those of 7 but for the version |
| Probing with `ASK` | Only the rerouted command follows it, and the legitimate one fails |
| One group answers for all | Its reply then counts twice |

The rerouted command has the same bytes as a legitimate one, so the announcement must end at some time. A client that delays the command by over a minute still gets the wrong keys.
So does one that delays it through a second leader change of that group, whose new leader has not received the announcement, and one whose group restarts at new addresses without its last view.
The tests are `LibraryRoutingTest.refusesAKeysCommandThatLettuceMayHaveReroutedBeforeGossipArrives`, `omitsALostLeaderForLettuceOnlyIfItsSuccessorAnswers` and `SlotMapConfirmerTest.fetchesAViewThatGossipHasNotDelivered`.

**Fourth outcome.** The last of those cases was reproduced with the real library, in three runs of three, by restarting a whole cluster at new addresses. With only one group restarted, the command was not answered wrongly in the one run.
A leader without an earlier view now makes the announcement, unless no member has ever restarted. That costs Lettuce its `KEYS` for a minute after a cold restart, even at the same addresses.
Exempting a new group by its term was rejected on paper, since a split vote would refuse `KEYS` in a new cluster. Comparing the addresses of the stored membership would need a sample from before the recovery.
The same reading found that a member inherited nothing from its own earlier term, so its own new address was not announced. It now inherits that view too.
The tests are `StockClientsTest.lettuceSendsALegacyKeysCommandForAClusterAtNewAddressesToNoOtherGroup` and `ReroutingAnnouncementTest`. The case of an outdated view has since been fixed.

**Fifth outcome.** Each new leader makes the announcement, unless it has itself led in the preceding term, and that case passes. It costs Lettuce its `KEYS` for a minute after any other group's leader change, also a planned one.
Announcing only after a gap in the terms was rejected: the known view can be an early one of the preceding term.

An independent reading found that one key on the default connection, as in a custom command whose key the application has not marked, ended that connection's refusals for good.
It now stays the default connection once `CLUSTER MYID` has preceded its first key (`LibraryRoutingTest.keyOnTheDefaultConnectionOfLettuceDoesNotEndItsRefusals`).
