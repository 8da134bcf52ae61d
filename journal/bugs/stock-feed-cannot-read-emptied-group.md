# redis-py and node-redis cannot read the last changes of an emptied group

- **Found by** an independent test of the clients.
- **Symptom:** all slots of a cursor's group had moved away. `RJ.CHANGES` through the cluster client of redis-py 7.4 or node-redis 6.4 then failed with an unknown node. No change is skipped silently. ioredis and the Java client work.
- **Cause:** the key's owner replies `ASK` with an address of the emptied group. `CLUSTER SLOTS` cannot list a group without slots, and both libraries follow `ASK` only to a listed node.
- **Failed attempt:** `CLUSTER SLOTS` listed the emptied group's members as replicas of the first range. redis-py then read the feed. But with replica reads, these members answer `MOVED` all the time,
  and the asyncio client with its defaults doubled 116 of 412 and 203 of 700 increments, against none of 3,105 without the change. It was undone.
- **Fix:** a replica relays the call for a group without slots, as a `RelayedCommand`, whose reply is reserved while it arrives. The Java client keeps its redirection.
- **Cost:** `BLOCK` becomes a pause of up to 50 ms before the call, since a wait at the leader would delay a shared connection. A reply of over 16 MiB is refused.
- **Other options:** By its source, redis-py would follow `MOVED`. But that changes the owner of the key's slot for all its callers, which can [drop their watches](redis-py-watch-loses-updates.md).
  Listing the group in `CLUSTER SLOTS` with an empty range was rejected too: Redis documents no such range, and every client parses that reply.
- **Test:** `ChangeFeedTest.ownerOfTheKeyAnswersTheCursorOfAnEmptiedGroup`.
