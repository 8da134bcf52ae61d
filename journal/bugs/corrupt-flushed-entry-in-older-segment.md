# The last survivor cannot recover from a corrupt flushed entry in the segment in which its store ends

**Open.**

**Found by** an independent test of the fix for [a corrupt newest segment](corrupt-newest-segment-discards-store.md).

**How it showed.** A store flushed 300 values, and 300 more rolled the segment. One bit of the last flushed value was flipped in the log, and the other volumes were lost.
The survivor set its data aside, and `force-recover` found no log. The data stays in `set-aside-N`.

**Cause.** The read of the first unapplied entry starts at the segment's offset 0, and stops at the corrupt batch. `OpenData.findRestorableEnd` does not record such a log as restorable,
and `IntactSuffix` reads only the newest segment.

**Possible fix, not attempted.** The restore must skip corrupt batches in older segments too. It must follow the log's layout, because an older segment can hold entries that a later one has replaced.

**Test.** `RecoverySourceTest.restoresAStoreThatEndsAfterACorruptBatchOfAnOlderSegment`, expected to fail. It covers the restore, but not the record at a start.
