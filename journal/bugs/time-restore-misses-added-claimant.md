# `--time` missed a claim by an added group without an archive

**Found by** an independent test of the backup tools, on real processes.

**How it showed.** While the archiver was stopped, group 2 was added, claimed the slots of group 1, and stopped. The archiver then restarted with the current `group-changes`.
`export --time` exited with 0 and the rows of group 1. So it did with the archive of an earlier build that had an outdated `group-changes`, although group 1 had logged the dispute.

**Cause.** [`UnarchivedClaimCheck`](time-restore-misses-unarchived-claim.md) knew an added group only from an archive of its whole log or from a `.claimants` file, which earlier builds do not write.

**Fix.** The archiver creates `archive/CLUSTER.added-GROUP` for each added group in its configuration, unless the bootstrap file shows that the addition is incomplete.
The check counts those groups, those of the next backup, and those that the owners' segments name.

**Cost.** The owners' segments are read twice. An archiver without the bootstrap file cannot distinguish an incomplete addition from a stopped claimant.
Times after its latest backup then need `--no-claims-by` until the addition is completed or cancelled, or a backup is taken.

**Open.** A group that has never answered is not recorded by an archiver of an earlier build, or by one with an outdated, unspent copy of the bootstrap file. It then counts like a group that `group-changes` lacks.

**Tests.** In `UnarchivedClaimCheckTest`: `refusesATimeIfAConfiguredGroupHasNeverAnswered`, `refusesATimeIfOnlyALaterBackupHasTheClaimant` and `refusesATimeIfOnlyASegmentNamesTheClaimant`.
`ClusterArchiverTest` checks which groups the archiver records. Its cases with an outdated and a missing bootstrap file are expected to fail.
So is `UnarchivedClaimCheckTest.refusesATimeAfterAClaimByAGroupThatNoFileNames`, which shows the result of an unrecorded group. No test runs an earlier build's archiver.

**Outcome.** Claims [no longer exist](../latest-restore-point.md#claims-are-gone), so the check, its option and its tests are deleted. Backups and the archiver take the groups from the logs: `RestoreCompletenessTest.theArchiverFollowsAGroupThatItsConfigurationLacks`.
