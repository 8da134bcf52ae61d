# A process that waited, or could not log, kept accepting a removed password

**Found by** independent tests of the gateway and of operations.

**How it showed.** A gateway whose standard error was a full pipe, and a replica that waited for its volume's lock or for space, accepted the removed password and rejected the new one.

**Cause.** Both reloaded on their main thread, between its other jobs. The gateway had a log queue of its own, which that thread also wrote.

**Fix.** Every kind of process reloads in a `PeriodicTask`, and logs through `LogWriter`, to which the gateway now also redirects `System.err`. The task borrows a pooled thread only while it runs.

**Cost.** Files are polled every 0.4 s, instead of every 0.5 s or 1 s. A gateway's full queue now drops its oldest line instead of the newest.

**Test.** `BlockedLogTest`, and `RemovedCredentialsTest.reloadsAndReportsItselfUnprovenWhileItWaitsForTheLock`.
