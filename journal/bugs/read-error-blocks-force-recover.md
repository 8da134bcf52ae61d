# `EIO` in a redundant file blocked `force-recover`

**Found by** an independent test of disk faults.

**How it showed.** A group's only survivor had persistent `EIO` in a blob file beside a whole log, or in a flushed segment beside an intact store. Each `force-recover` made it exit with code 4, although every write was readable.

**Cause.** `Volume.verifyForRecovery` used the other copy only after a failed checksum.

**Fix.** A whole log also replaces an unreadable store, unless another member has the same log. That deletes nothing.

**What remains.** The unreadable segment. Dropping it, like a corrupt one, would delete the flushed log of the last volume after an error that may be transient.

**Tests.** `UnreadableSurvivorTest`, in which `intactStoreReplacesAnUnreadableSegment` is expected to fail.
