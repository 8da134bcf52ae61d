# A damaged ownership file of any group prevented a rebuild

**Found by** an independent test of the fixes to rebuilds.

**How it showed.** With one flipped bit in an `.ownership` file of a healthy group, `force-recover --from-backup` refused another group, whose own files were intact. Naming the backup did not help. Release 0.3.0 rebuilt that group.

**Cause.** The search for [acquired slots](rebuild-drops-slots-acquired-after-backup.md) read every group's archive, even if no slot was unclaimed. The replay [up to a damage](damaged-archive-blocks-rebuild.md) knew only damaged segments.

**Fix.** `FormerOwners` reads a group only when it needs it. An ownership file only repeats an entry, so a rebuild takes the entries from the segments if one is damaged. The first attempt did that in `FormerOwners` alone, and the test showed that the replay reads the files too.

`restore` and `export` still refuse, because they choose their point by the times in those files.

**Cost.** After such damage, that group's segments are read again.

**Test.** `MovedSlotsRestoreTest.aRebuildTakesASlotFromTheLastStateOfItsLatestOwner` and `aRebuildWithoutAcquiredSlotsNeedsNoOtherArchive`.
