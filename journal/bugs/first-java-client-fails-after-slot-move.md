# The Java client of 0.1.0 stops working after a slot move

**Found by** reading the manual.

**Cause.** That release precedes slot moves.

**Open.** A released client cannot be changed. Upgrade the Java clients before the first move, as the [runbook](../../docs/runbook.md) says.

**Test.** None: no change to this code would make one pass.
