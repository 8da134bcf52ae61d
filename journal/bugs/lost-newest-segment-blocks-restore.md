# `force-recover` could not use a log that lacks its newest segment

**Found by** an independent test of the fix for [a lost segment](lost-log-segment-is-undetected.md).

**How it showed.** The last survivor ran on a file-by-file copy whose `newest-segment` was copied after the log had started a new segment.
Its store and segments were intact, but `force-recover` failed with "no running replica of group 0 has a log to recover from".

**Cause.** `IntactSuffix` looked for the log's end only from the end mark's segment on, so the data was recorded as not restorable.

**Fix.** Opening still reports corruption, and the data is set aside. `IntactSuffix` now takes the end from the last intact batch, and `force-recover` compares that end with the other logs.
Three related cases are restored too: a truncated newest segment, a store whose log has no intact batch or no directory, and a store whose last term is later than that of the remaining entries, which a lost segment had replaced.

**Cost.** Such a member no longer has a log of unknown length, so the command takes a log that is as long as the remainder without `--lost-member`, as it does after a lost tail.

**A loss that a running member found** was still not restored: the member records the end that it knew, which the remainder does not reach.
`Volume.restoreLog` now takes the remainder if that is later than the member's own log, and keeps the recorded end. `force-recover` names both indexes, and proceeds only with `--lost-member`.
On real processes with a zeroed newest segment, the command failed with or without that option. It now recovers all 310 flushed keys.
The last case of `restoresTheStoreAndTheEntriesBeforeTheDamageInTheNewestSegment` expected the bug. It now expects the remainder and the report of the recorded end.

**Tests.** In `RecoverySourceTest`: `restoresWhatRemainsOfALogThatHasLostItsNewestSegment`, `restoresWhatRemainsOfALogWhoseLossARunningMemberFound`, `doesNotRestoreARemainderOverALongerLog`, `restoresAFlushedStoreWhoseLogDirectoryIsMissing` and `restoresOnlyTheStoreIfALostSegmentReplacedTheRemainingSuffix`.
