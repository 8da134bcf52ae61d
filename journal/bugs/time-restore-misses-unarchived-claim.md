# `--time` restored the outdated copy of a returned group

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Group 0 was force-recovered and claimed the slots of the stopped group 1, which later returned. `restore-records --time --prefix '{tag}' --overwrite --delete-others` exited with 0,
and undid two writes that were acknowledged 2 s before the time.

**Cause.** A restore checked only the archive of the supposed owner. A move is in that archive, but a claim only in the claimant's, which had ended.

**First attempt.** A claim needs an owner that does not answer, so a time was refused only after a pause of 2 s in the owner's archive. On real processes, a partition with the archiver on the owner's side left no pause,
and `export --time` exited with 0 and the outdated value. A mere pause of the archiver caused a refusal that only a new backup could lift.

**Fix.** The files of that partition equal those of a cluster in which the other group is only down. `UnarchivedClaimCheck` therefore refuses every time beyond the end or a gap of another group's archive, unless a later backup shows no claim.
`--no-claims-by` lets the operator exclude a claim, so a group can still be restored after the loss of another, or after a pause of the archiver.

The check also covers the groups that were added after the backup. One that the archiver's `group-changes` lacked gave the outdated value on real processes too. The archiver now copies the former owner's entry about the dispute to `INDEX.claimants`, which names that group.

**Rejected.** Exempting groups without slots. On real processes, such a group claimed slots while the archiver was stopped, and then stopped too. With that group exempted, the export exited with 0 and the outdated value.

**Cost.** The last segment of every other group is read. While any group's archive is incomplete, later times need `--no-claims-by` until the next backup.

**Open.** If the archiver's `group-changes` lacks the claimant, and the former owner has not logged the dispute, no file shows the claim, and the former owner's rows are restored. The owner logs it only in group format 5, and once it reaches the claimant.

**Tests.** `UnarchivedClaimCheckTest`, in which `refusesATimeAfterAClaimByAGroupThatNoFileNames` is expected to fail. `MovedSlotsRestoreTest.volumesOfAGroupWithoutSlotsAreRestoredOnlyToOneIndex` restores a time after a pause with the option.
`aTimeIsRestoredAfterAnArchiverPauseBeyondTheArchiveOfAGroupWithoutSlots`, expected to fail, omits it and shows the cost.

**Outcome.** Claims [no longer exist](../latest-restore-point.md#claims-are-gone), so the check, its option and its tests are deleted. Backups and the archiver take the groups from the logs: `RestoreCompletenessTest.theArchiverFollowsAGroupThatItsConfigurationLacks`.
