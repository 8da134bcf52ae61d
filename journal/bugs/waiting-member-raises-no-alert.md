# A member that waited for its volume raised no alert

**Found by** an independent test of operations.

**How it showed.** With a missing mount point or a locked volume, no rule fired, and `status` said only that the member was opening its volume.

**Cause.** `rejoindb_proven` existed only for running cores.

**Fix.** It is 0 for each group of the process that has no core. `status` prints the state's detail.

**Cost.** None.

**Test.** `RemovedCredentialsTest.reloadsAndReportsItselfUnprovenWhileItWaitsForTheLock`.
