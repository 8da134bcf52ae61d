# `--time` restored the outdated copy of a returned group

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Group 0 was force-recovered and claimed the slots of the stopped group 1, which later returned. `restore-records --time --prefix '{tag}' --overwrite --delete-others` exited with 0,
and undid two writes that were acknowledged 2 s before the time.

**Cause.** A restore checked only the archive of the supposed owner. A move is in that archive, but a claim only in the claimant's, which had ended.

**Fix.** `UnarchivedClaimCheck` finds where the other groups' archives end or have a gap. A claim needs an owner that does not answer, so it refuses a time after a later pause of 2 s in the owner's archive.
It also refuses if the owner later logs a claim that no pause explains. A later backup whose epochs show no claim overrides both.

**Rejected.** Requiring every archive to reach the time. No group could then be restored to a time after the loss of another.

**Cost.** The last segment of every other group is read. While one archive is incomplete, an interruption of the archiver looks like an outage, and later times are refused until the next backup.

**Open.** In a partition, the archiver may reach the old owner and not the claimant. No file shows the claim until the resolution, and until then the old owner's rows are restored.

**Tests.** `UnarchivedClaimCheckTest`. `MovedSlotsRestoreTest.volumesOfAGroupWithoutSlotsAreRestoredOnlyToOneIndex` now writes a frame each second, since its pause of 8 s counts as an outage.
`aTimeIsRestoredAfterAnArchiverPauseBeyondTheArchiveOfAGroupWithoutSlots`, expected to fail, keeps that pause and shows the cost.
