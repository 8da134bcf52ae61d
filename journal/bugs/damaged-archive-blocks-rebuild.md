# One damaged archive segment prevented any rebuild from an intact backup

**Found by** an independent test of the operator's tools.

**How it showed.** `force-recover --from-backup` exited with 1 for the directory and for the one backup in it. Only `--empty` remained.

**Cause.** It always replayed to the end of the last segment.

**Fix.** For a named backup it replays up to the damage, also in a former owner's archive. For the directory it still refuses, since another copy may repair the segment, and names that path.

**Cost.** None.

**Test.** `ArchiveReplayTest.aRebuildCanEndBeforeADamagedSegment`, and `RebuildGroupTest.onlyANamedBackupRebuildsAGroupUpToADamagedSegment` for the command.
