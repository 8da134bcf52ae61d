# The last survivor could not recover from a corrupt flushed entry in the segment in which its store ends

**Found by** an independent test of the fix for [a corrupt newest segment](corrupt-newest-segment-discards-store.md).

**How it showed.** A store flushed 300 values, and 300 more rolled the segment. One bit of the last flushed value was flipped in the log, and the other volumes were lost.
The survivor set its data aside, and `force-recover` found no log.

**Cause.** The read of the first unapplied entry starts at the segment's offset 0, and stops at the corrupt batch. `OpenData.findRestorableEnd` did not record such a log as restorable,
and `IntactSuffix` read only the newest segment.

**Fix.** `IntactSuffix` also reads the intact batches of the older segments that the newest one lists, each only up to the next one's first index, since later entries there were replaced.
A start uses it whenever the store could be opened. It copies one segment at a time.

**Cost.** A start that finds corruption reads the unflushed log again.

**Tests.** In `RecoverySourceTest`: `restoresAStoreThatEndsAfterACorruptBatchOfAnOlderSegment`, `doesNotRestoreTheReplacedEntriesOfAnOlderSegment` and `restoresTheEntriesBeforeACorruptUnflushedOne`.
