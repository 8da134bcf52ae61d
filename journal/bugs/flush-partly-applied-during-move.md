# `FLUSHALL` through a gateway deleted only part of the keys during a move

**Found by** an independent test of the gateway beside `move-slots`. The simulator had shown it too, but accepted `UNKNOWNOUTCOME`.

**Symptom.** In a healthy cluster, 4 of 79 flushes replied `UNKNOWNOUTCOME` and left up to a third of the keys.

**Cause.** A group can only flush all its slots, and only between moves. The gateway gave up once a group had both flushed and unflushed slots, or once a move outlasted its timeout.

**Fix.** The gateway flushes the groups that can, for up to 16 attempts. It then scans the remaining slots and deletes their keys one by one, which moves do not disturb.
`RJ.FLUSH` has the option `NOWAIT`, because a `NOTAPPLIED` that lasts until the timeout would stop the connection's writes.

Flushing a mixed group again was rejected: it would delete what clients wrote after they had seen the slot empty. A flush of single slots would need its own case in the indexes, the feed and the key count.
Holding all moves would make them depend on a gateway that can die.

**Cost.** The deletions take time in proportion to the keys of the groups that were moving, and are not atomic within a slot. At a leader of 0.3.0, a move that outlasts the timeout still leaves a partial flush.

**Test.** The gateway's simulation now accepts `UNKNOWNOUTCOME` for a flush only in runs with a timeout. `GatewayMutationTest` has a mutant without the deletions.
The case of 0.3.0 is open: a test with such replicas got `UNKNOWNOUTCOME` and kept 23,331 of 30,020 keys. `SequencerTest.flushContinuesWhileAGroupOfAnEarlierReleaseMovesSlots` is expected to fail.
