# An archiver on a hung disk remained `current`

**Found by** reading the code, and reproduced on real processes.

**Symptom.** Its syncs blocked for 20 s under writes, and its last line was still `current`.

**Cause.** Only a group's own thread reported its state, after each append.

**Fix.** A thread that uses no disk changes `current` to `behind` once the last synced reply was requested over 10 s ago. The same condition applies to every report, so a reply from before the hang does not count as current.

**Cost.** One thread. A log file on the same disk cannot receive the line.

**Test.** `RestoreCompletenessTest.anArchiverWhoseWriteHangsIsBehind`.
