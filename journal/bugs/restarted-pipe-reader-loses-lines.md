# A restarted consumer of a named pipe loses its buffered lines

**Found by** an independent test of the change feed, on real processes.

**How it showed.** The consumer of `changes --cursor-file` was killed with lines in its buffer, and restarted before the command's next write. It never handled 35 of 53 changes, in 3 of 3 runs.
If the command was restarted too, nothing was lost. No stored data is affected.

**Cause.** The command gets no `EPIPE`, and `ChangeOutput.updateDeliveredCursor` takes the new consumer's read as proof that the former one handled its buffer.

**Open.** No fix was tried.

**Test.** `ChangeOutputTest.cursorDoesNotPassTheBufferOfAKilledReader` is expected to fail.

**Outcome.** Fixed [with its cause](changes-cursor-passes-unread-lines.md). A printed cursor has the count of changes, so a reader that restarts alone sees that it has missed lines. Test: `ChangeOutputTest.countShowsARestartedReaderThatItHasMissedLines`.
