# `EIO` in a redundant file blocked `force-recover`

**Found by** an independent test of disk faults.

**How it showed.** A group's only survivor had persistent `EIO` in a blob file beside a whole log, or in a flushed segment beside an intact store. Each `force-recover` made it exit with code 4, although every write was readable.

**Cause.** `Volume.verifyForRecovery` used the other copy only after a failed checksum.

**Fix.** A whole log also replaces an unreadable store, unless another member has the same log. That deletes nothing.

**Second fix.** An unreadable segment is dropped like a corrupt one. That was first rejected, since the error may be transient and the volume is the last. But it happens only after every file of the store has passed its checksums,
and drops only what the store has flushed, as compaction may at any time.

**Tests.** `UnreadableSurvivorTest`.
