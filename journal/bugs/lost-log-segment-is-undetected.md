# The loss of the newest log segment went unnoticed

**Found by** an independent test of disk faults.

**How it showed.** With the newest segment deleted or emptied on every member, `inspect` passed, and the group served without 72 to 82 of 600
acknowledged writes.

**Cause.** Only a segment's successor lists it. An empty or zeroed file looked like a spare, and a missing one like a log that ends earlier.

**Fix.** After a segment's first batch is synced, and before that append returns, the log overwrites `newest-segment` with the segment's number. A
scan that finds no readable segment with at least that number reports corruption. The number is only a lower bound, so a torn write of the file,
or a volume of an earlier build, is harmless, and no format version changes. Witnesses use the same log.

Naming the predecessor in the spare was rejected: the spare is prepared on another thread, and truncation and compaction remove predecessors, so
intact volumes could look corrupt. Replacing the file by a rename needs two syncs and free space.

**What remains.** Zeros from some batch to the end of a segment look like a log that ends there. Telling them apart needs a second synced write for
every batch. It acts as a rollback, which the group tolerates on two of five volumes.
`DamagedVolumeTest.zeroedBatchesAtTheEndOfTheNewestSegmentAreCorruption`, expected to fail, shows it.

**Cost.** One more small write and sync for each segment, that is for every 1 to 32 MiB of log, and at each replacement of a suffix.

**Tests.** `DamagedVolumeTest.aLostNewestSegmentIsCorruption` and `aLogOfAnEarlierBuildOpensAndDetectsALossFromThenOn`.
`LogTest.aTornReplacementLeavesTheOldSuffixWhole` damages a batch after its append has returned, so it now also restores `newest-segment`, as a real tear leaves it.
