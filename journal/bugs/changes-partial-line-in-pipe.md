# A restart of `changes` into the same pipe corrupted a line

**Found by** an independent test of the clients, with `while true; do rejoindb changes --cursor-file ...; done | consumer`.

**How it showed.** The command got SIGTERM while it wrote a value of 100 kB to the full pipe. The next run appended its first line to the partial one, so that change never arrived as valid JSON.

**Cause.** A partial line was ended only in a regular file, whose last byte can be read.

**Fix.** While lines are written to a pipe or socket, a file beside the cursor file holds its device and inode. A run that finds the file with the identity of its own output starts with a newline.
A newline at every resume was rejected, because a strict consumer would fail on the empty line. With `--print-cursor` no file is written: the corrupted line is then the repeated cursor.

A failed write deletes the file too, unless the pipe retains unread bytes. The first version kept it, and an independent test of the change showed that a strict consumer of a named pipe then failed at every restart.
The second always deleted it, and a further test showed a merged line in a named pipe that the shell kept open.

**What remains.** The kernel discards those unread bytes if no other process holds the pipe, and the next run then starts with an empty line. A strict consumer with a backlog can fail at every restart.
That regression was kept, because a merged line loses a change. `printsNoEmptyLineAfterABrokenPipeHasDiscardedItsBacklog` is expected to fail.

**Cost.** One file is created and deleted for each batch, without a sync. A kill during a write can leave an empty line instead of a partial one.

**Test.** `ChangeOutputTest.endsThePartialLineOfAnEarlierRunOnlyInTheSamePipe`, `endsThePartialLineThatABrokenPipeRetains` and `printsNoEmptyLineToTheNextReaderOfABrokenPipe`.

**Outcome.** A pipe now [needs `--print-cursor`](changes-cursor-passes-unread-lines.md), so a run starts with its repeated cursor and never with an empty line. Test: `ChangeOutputTest.partialLineInAPipeDamagesOnlyTheRepeatedCursor`.
