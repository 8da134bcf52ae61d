# A removed group made `--time` refuse an earlier backup

**Found by** an independent test of the backup tools, on real processes.

**How it showed.** After `remove-group`, `--backup DIRECTORY/backup-N --time T` asked for `--no-claims-by` if backup N preceded the removal and T followed the latest backup.

**Cause.** A regression of [the check for unarchived claims](time-restore-misses-unarchived-claim.md). It ignored the backups between N and T, so the removed group remained a possible claimant.

**Fix.** If the last of those backups shows no claim, the check omits the groups that it lists as removed, and those whose archives continue it up to T.

**Cost.** One more manifest is read if an archive is incomplete.

**Test.** `UnarchivedClaimCheckTest.acceptsAnEarlierBackupAfterTheRemovalOfAGroup`.
