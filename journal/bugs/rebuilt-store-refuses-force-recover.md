# `force-recover` refused an intact log after its store was rebuilt

**Found by** an independent test of the fix for [the last survivor](last-survivor-sets-its-log-aside.md), which caused it.

**How it showed.** After a move and one flipped bit in a survivor's blob file, the command called the log "older than format 4", and advised a restore.

**Cause.** `RecoverySourceCheck` took the store's format for the log's. A rebuilt store is empty, and applies nothing without a leader.
The same mistake let another group's log pass as one without moves, so that a log from before format 4 could have served moved slots.

**Fix.** A replica whose store is below format 4 reads its unapplied entries, and reports the result with its slot statistics. The command waits while that is unknown.
The identity's format was rejected: it outlives replaced entries and data that was set aside.

**Cost.** One JSON field. Such a replica reads up to 64 MiB for each request, and each entry once.

**Tests.** In `RecoveryOperationsTest`: `acceptsALogInTheMoveFormatBesideARebuiltStore` and the two after it. `RecoverySourceTest.reportsTheFormatOfUnappliedEntriesUntilTheyAreReplaced`.
