# The loss of the newest log segment went unnoticed

**Found by** an independent test of disk faults.

**How it showed.** With the newest segment deleted or emptied on every member, `inspect` passed, and the group served without 72 to 82 of 600
acknowledged writes.

**Cause.** Only a segment's successor lists it. An empty or zeroed file looked like a spare, and a missing one like a log that ends earlier.
So did zeros from some batch to the end of the segment, and any damage to the last batch.

**Fix.** After each batch is synced, and before its append returns, the log syncs an end mark in `newest-segment`: the segment's number and the offset. Opening does the same for the batches that it finds.
A scan that ends before the mark reports corruption. Witnesses use the same log. `force-recover` can [restore what remains](lost-newest-segment-blocks-restore.md).

The mark is a lower bound, so an intact volume raises no alarm, and no format version changes:

- A torn batch has no mark, because the mark follows its sync.
- A torn mark fails its checksum, and the previous one, in another block, counts.
- Replacing a suffix starts a segment with a higher number, so the mark never has to decrease.
- An earlier build leaves the mark outdated or missing.

**Earlier attempts.** The first fix recorded only the segment's number, once per segment, and missed a zeroed tail.
Naming the predecessor in the spare was rejected: the spare is prepared on another thread, and truncation and compaction remove predecessors, so
intact volumes could look corrupt. A mark that shares the batch's sync can be durable before the batch, which is a false alarm after a power loss.
A mark that is synced later misses the writes before a power loss.

**Limit.** If the mark is lost or rolled back together with the tail, as on a disk that ignores syncs, every byte equals that of an intact earlier volume. No local check can notice that.
It is a rollback, which the group tolerates on two of five volumes.

**Cost,** until [copies](../one-sync-per-batch.md) replaced the marks of small batches. Every batch took a second write of 4 KiB and a second sync, in series, and a log kept one more file open.
The median of sequential `SET`s rose from 0.92, 1.11 and 1.00 ms to 1.39, 1.43 and 1.43 ms, in alternating runs of a group of three on one disk of a busy 32-vCPU VM. Throughput was not measured.
A file-by-file copy of a running member's volume now usually counts as corrupt instead of rolled back.

**Tests.** In `DamagedVolumeTest`: `aLostNewestSegmentIsCorruption`, `zeroedBatchesAtTheEndOfTheNewestSegmentAreCorruption` and `aLogOfAnEarlierBuildOpensAndDetectsALossFromThenOn`.
`aNewestSegmentThatIsLostWithTheEndMarkIsCorruption` is expected to fail, and shows the limit.
`LogTest` covers torn and outdated marks, and `VolumeCrashTest` power losses.
`LogTest.aTornReplacementLeavesTheOldSuffixWhole` and `damageAnywhereInTheLastBatchIsATornTail` damage a batch after its append has returned, so they now also restore `newest-segment`, as a real tear leaves it.
`ImageTest.aStagedLogThatLosesItsLastBatchIsCorruptWhenInstalled` deletes that file, to still reach the check that it tests.

**A second reading** confirmed the limit for a mark that is rolled back, and refuted it for a deleted file, which is the case of the expected failure. Since 0.3.0 every log has `newest-segment` from its creation,
so such a volume equals only one of an earlier release, which the group format in its identity excludes. With that file and the newest segment deleted on five members, a witness stopped the recovery. Without one, the group served without 88 of 600 writes. No check was built.
