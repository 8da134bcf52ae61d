# The Java client of 0.1.0 stops working after a slot move

**Found by** reading the manual.

**Cause.** That release precedes slot moves. It takes the index of a range in `CLUSTER SLOTS` for the id of its group, and gets `WRONGGROUP`.

**Open.** A released client cannot be changed. Upgrade the Java clients before the first move, as the [runbook](../../docs/runbook.md) says.

**Test.** `EarlierBuildTest.earlierClientWritesAfterASlotMove`, expected to fail, runs that client.
