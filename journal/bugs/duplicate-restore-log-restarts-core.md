# A duplicate `restore-log` request restarted the member's core

**Found by** reading the fix for [the last survivor](last-survivor-sets-its-log-aside.md).

**How it showed.** A member that had restored its log accepted the request again. That changed no data, but reopened the volume, which ends a forced recovery that the member has begun.

**Cause.** The core accepts the request whenever it knows no leader. Only the volume checked for a log, after the core had stopped.

**Fix.** The process rejects the request unless it reports a restorable log.

**Cost.** None.

**Tests.** `LastSurvivorTest.rejectsADuplicateRequestToRestoreItsLog`. `RecoverySourceTest.aRepeatedRestoreChangesNothing` passed before the fix too.
