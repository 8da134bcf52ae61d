# `import --overwrite A B` could end with the value of A

**Found by** an independent test of the operator's tools.

**How it showed.** Each case exited with 0. After an interruption, a key whose value from B had expired came back with that of A. After an interruption and an edit of A, all shared keys had the values of A. `import --overwrite A B A` left those of B.

**Cause.** [The files were ordered](import-files-race.md), but each was resumed by itself. Missing keys were written in the reverse order of the files, which relied on the later record to make the key exist; an expired one does not.
A progress file named one file, so its lines were skipped although an earlier argument had been written again.

**Fix.** A missing record is written again only if no later finished line of any file has its key. Progress belongs to the whole list of files and to the argument's index, and is discarded after an argument that is unfinished,
as when its progress file was deleted.

Naming only the earlier arguments was rejected: after an edit of B, the keys that it no longer has would keep its former values.

**Cost.** An edit of one file restarts all, as does an import that an earlier build began. If keys are missing, a resumed `--overwrite` reads the finished lines up to three more times, on one thread.

**Test.** `ImportOrderTest`.
