# A transient read error in `force-recover` stops the log's compaction

**Found by** an independent test of the fix for [an unreadable store](read-error-blocks-force-recover.md), which caused it.

**How it shows.** After 400 MB of overwrites, the survivor's log has 449 MiB, against 72 MiB without the error. `status` says that it is healthy.

**Cause.** `Volume.verifyForRecovery` pins the log until an image replaces the store. After a transient error the store is intact, so no image comes.

**Open.** No fix was tried, and no test shows it. A later successful verification could release the pin.
