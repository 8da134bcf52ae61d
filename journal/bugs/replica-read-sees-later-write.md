# With replica reads, a read in a redis-py pipeline saw the writes behind it

**Found by** an independent test of the clients.

**How it showed.** On a healthy cluster, with `load_balancing_strategy=ROUND_ROBIN`, the pipeline `GET k; DEL k` returned `[None, 1]` in 30 of 60 tries.

**Cause.** redis-py chooses a node for each command, so the `GET` went to a follower and the `DEL` to the leader. It follows the follower's [`ASK`](replica-reads-setting.md) only after all other replies.

**Fix.** A connection of redis-py that has sent `READONLY`, which the library does only with replica reads, gets a `CLUSTER SLOTS` whose ranges name only the leader. All commands on a slot then share a connection.
Each group's first range is repeated with all members. The library routes by a slot's first entry, but learns the nodes of both, and by default they replace its seeds: without the followers it could not outlive the leaders.

**Rejected.** `MOVED` instead of `ASK` is followed as late. A follower that relays the read races with the write. Nor can the follower refuse: it receives one `GET`, as from a single call.

**Cost.** Such a client now learns of a new leader slot by slot, and lists the former one as a primary until it reloads its slot map. Until then, its [commands without a key](keyless-commands-after-handover.md) throw.
The manual's reload before such a call avoids that. Its reads save the round trips of `ASK`.

**What remains.** redis-py before 5.1 ignores the nodes of a repeated range, so at first it got the usual reply. So do unknown libraries; one that sends reads and writes on different connections cannot order them.

**Tests.** `ClientRoutingTest.redisPyPipelineKeepsItsOrderWithReplicaReads` and `LibraryRoutingTest.givesRedisPyNoFollowerToReadFrom`. The reproduction had no wrong result in 60 tries.
`earlierRedisPyLearnsOfFollowers` is expected to fail.

**Outcome.** Version 5.0 now gets that map too, and the test passes. With 5.0.4, an independent test had 0 of 30 pipelines reordered, against 15 with 0.3.0. But that version ignores the followers of the repeated range, so with the default `dynamic_startup_nodes` its only seeds are the leaders, and it fails while all of those are down: in that test, for all 25 s after the only leader was killed.
That outage needs a fault, and the manual's setting avoids it, whereas the wrong answer occurred on a healthy cluster. Clients that send no name [keep the usual map](../library-faults.md#remedies-that-were-tried).
