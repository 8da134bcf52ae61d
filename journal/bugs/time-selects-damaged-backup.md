# `--time` failed on a damaged backup, although an intact one covered the time

**Found by** an independent test of the operator's tools.

**How it showed.** Eight bytes of a table in the second backup were damaged, and the restore exited with 1.

**Cause.** The selection read only manifests, and the later check of the files had no fallback.

**Fix.** A group whose copy is damaged is replayed from the preceding backup with the same archive, which gives the same state or is refused.

**Cost.** None.

**Test.** `ArchiveReplayTest.anEarlierBackupReplacesOneWithADamagedTable`.
