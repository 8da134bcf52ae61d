# A member that was cut off from its peers kept serving its old slot map

**Found by** an independent test of the clients.

**How it showed.** A follower lost its peer links, and an empty group then got slots. New redis-py clients with that follower as their first seed scanned 137 of 200 keys, without an error.
A restarted member also served the layout's initial map for 12 to 14 ms.

**Cause.** `CLUSTER SLOTS`, `SHARDS` and `NODES` were answered from the views in memory, however old or incomplete.

## Options

| Option | Result |
| --- | --- |
| Three timeouts: 12 s without gossip, 1 s after a start, 1 s after a pause of 3 s | Built first. It left the start of an isolation, short pauses, replicas that are cut off together, and cold starts. Removed. |
| The leader refuses a keyless command that may come from an old map | It [cannot tell](keyless-commands-omit-a-group.md) such a command from a correct one. |
| List groups without slots, by an empty or repeated range | Not built: libraries that sort or index ranges by their ends could misroute keys. |
| A move waits for every replica | Not built: one stopped process of 2,000 would block growth. |
| Ask every leader for every map | 400 reads for each request, and no map while one group is down. It remains as the last step. |
| Ask one leader for the list of groups, and only the omitted groups for their slots | Chosen: `SlotMapConfirmer`. |

## Why it is enough

A wrong owner of a slot costs a redirection. Only a group that is missing from the map altogether gives a wrong answer. Let Y own a slot from before the request until the reply.

1. A ballot had locked every group, with Y on its list, before Y got that slot. So a linearizable read that starts after the request finds Y on the list of any group.
   Groups that were removed, or recovered by force, do not answer. Before the first ballot the layout is the list.
2. If the map omits Y, then Y cannot answer that it has no slot, and the other groups cannot own all slots, since a slot never has two owners. The map is withheld.

The timeout only ends the wait with an error. With one group down, a map is confirmed: a silent owner is in the map, and a silent empty group is accounted for by the others' slots.
The exception is a silent owner that no running replica has a claim for, as after a cold start when all its sources were removed. Stock clients then get no map until it has a leader.

**Cost.** A round trip to the leader and one read round for each map of a stock client; concurrent requests share them. A stock client cannot connect while its seeds reach no leader.
The Java client and the gateway route by slot, name themselves with `CLIENT SETINFO`, and skip the confirmation.

**What remains** is a map that was right when it was supplied, and that the [library keeps](keyless-commands-omit-a-group.md).

**Tests.** `SlotMapConfirmerTest`, and the seeds and two mutants of `SlotMapMutationTest`.
