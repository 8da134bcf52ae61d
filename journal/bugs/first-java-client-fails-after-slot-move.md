# The Java client of 0.1.0 stops working after a slot move

**Found by** reading the manual.

**Cause.** That release precedes slot moves. It takes the index of a range in `CLUSTER SLOTS` for the id of its group, and gets `WRONGGROUP`.

**Open.** A released client cannot be changed. Two changes of the server were rejected from its source, and not built. Another order of `CLUSTER SLOTS` helps only while each group has one range.
Accepting a wrong group in `RJ.SESSION` would remove the check that keeps a client from a recycled address, and compare one group's watermark with another's log. Upgrade the Java clients before the first move, as the [runbook](../../docs/runbook.md) says.

**Test.** `EarlierBuildTest.earlierClientWritesAfterASlotMove`, expected to fail, runs that client.

**Outcome.** That client is no longer supported; the upgrade guide has the step. See [the deletion](../older-peers.md).

The test class that is named here was deleted with the [support for peers of 0.1.0](../older-peers.md).
