# A repeated `import` skipped flushed records if one of their keys existed

Found by an independent test of the fixes to the backup tools, on real processes.

**Symptom.** After an interruption, `FLUSHALL` and one `SET` by a client, the repeated command exited with 0 and 3,477 of 5,000 keys.

**Cause.** The first fix started a file again only if none of its first keys existed. That also missed a flush of only some groups.

**Fix.** A resumed import checks the key of every earlier line, and writes the missing records in the order of the file. It keeps the existing ones, because starting again with `--overwrite` would undo clients' writes. The second fix moved the saved progress back while it wrote earlier lines, so that an interruption could not leave the first of two values of a key. After such an interruption, `--overwrite` repeated finished lines and undid clients' changes.
The progress now only advances. An earlier line is written only if its key is still missing, and with `--overwrite` only the last line of each key.

**Cost.** One pipelined `EXISTS` for each earlier record, outside `--rate`; not measured. A key that a client has deleted meanwhile is written again. With `--overwrite`, a missing record takes 8 bytes of memory, and the file is read up to twice more.

**Tests.** `RestoreCompletenessTest.aTwiceInterruptedImportKeepsChangesToFinishedLines`, `anInterruptedImportStartsAgainIfItsRecordsAreGone` and `PointInTimeRestoreTest.importChecksEveryLineFirstAndResumes`. The latter took a deleted key that stayed absent as proof of resumption, which is this bug. It now takes a modified key that keeps its value.

**Outcome.** Writing missing keys again undid deletions by clients. A deletion and a flush look alike, so a resumed import now refuses, and the operator passes `--keep-deleted` or `--restart`. A marker key in each group was rejected: it shows in the feed and in `DBSIZE`, and moves away with its slot. Tests: `RestoreCompletenessTest.anInterruptedImportIsRefusedIfItsRecordsAreGone` and the two other tests above, which now expect that a deleted key stays deleted.
