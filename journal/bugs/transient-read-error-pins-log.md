# A transient read error in `force-recover` stops the log's compaction

**Found by** an independent test of the fix for [an unreadable store](read-error-blocks-force-recover.md), which caused it.

**How it showed.** After 400 MB of overwrites, the survivor's log had 449 MiB, against 72 MiB without the error. `status` said that it was healthy.

**Cause.** `Volume.verifyForRecovery` pinned the log until an image replaced the store. After a transient error the store is intact, so no image comes.

**Fix.** A `verify` or background check that starts after the error and reads all files releases the pin. The same case then ends with a log of 40 MiB.
A repeated `force-recover` does not release it: without a leader the log may be the last copy, and the error may return.

**Cost.** Until that check, by default within about a day, the log grows up to the bound for a pinned log, which leaves as much space free.

**Test.** `RecoverySourceTest.compactsTheLogOnlyAfterACompleteVerificationOfTheStore`.
