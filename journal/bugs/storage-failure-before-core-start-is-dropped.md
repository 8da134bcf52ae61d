# A storage failure before the start of the core was dropped

**Found by** an independent review of the server.

**How it showed.** After an `EIO` in the first log maintenance, the member stayed a learner, and neither logged the error nor exited.

**Cause.** The failure was reported through the core's executor, which drops events while there is no core.

**Fix.** `StorageSupervisor` tells its listener directly, which raises a signal for the main thread.

**Cost.** None.

**Test.** `StorageSupervisorTest`.
