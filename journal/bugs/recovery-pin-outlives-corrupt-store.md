# The log that replaces a corrupt store was kept for too long, or released too early

**Found by** an independent reading of the fix for [the last survivor](last-survivor-sets-its-log-aside.md).

**How it showed.** In unit tests only. After a forced recovery's verification had found the store corrupt, the log stayed pinned although a snapshot had replaced that store.
A second verification that was cancelled released the pin, although the store was still corrupt.

**Cause.** Every verification that found no corruption released the pin, and nothing else did.

**Fix.** The pin lasts as long as the corrupt store. It is still bounded by 16 GiB and the free space.

**Cost.** None.

**Tests.** `RecoverySourceTest.compactsTheLogOnceASnapshotHasReplacedTheCorruptStore` and `keepsTheWholeLogIfALaterVerificationSkipsTheCorruptFile`.
