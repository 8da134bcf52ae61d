# An empty segment hid the one that covered a time

Found by an independent test of the backup tools, on real processes.

**Symptom.** With the files that a power loss can leave, times after the next backup were refused, while the archiver reported `current`.

**Cause.** The replay skipped a segment by the name of the next, even if that had no frame.

**Fix.** It starts at the last segment before the backup that has a valid frame.

**Cost.** One segment is read twice.

**Test.** `ArchiveReplayTest.anEmptySegmentDoesNotHideTheOneThatCoversTheTime`.
