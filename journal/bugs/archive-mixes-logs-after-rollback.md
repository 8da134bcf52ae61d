# After a rollback of all volumes, `--time` mixed the lost log with the new one

**Found by** reading, after [the same mistake in watermarks](watermark-passed-by-other-writers.md), and reproduced on real processes. An independent test of the operator's tools found it too.

**Symptom.** A group lost 50 writes when all its volumes returned to copies, and took 50 or 200 new ones. `export --time` exited with 0, with the 50 lost keys and without the first 50 new ones.
It did so with the archiver running, with the archiver stopped, and with only a backup from before the rollback. A linked backup was exact, because it compares the files' contents.

**Cause.** The archiver and the replay identified an entry by history, term and index, and the restored group reuses all three. An archiver that saw the shorter log only waited for it to grow.

**Fix.** A request for entries has the mark of the last archived data entry. The leader checks it against its timeline, and that no data entry lies between it and the reply.
The archiver also has a backup that is ahead of the archive confirmed. After a refusal it starts a branch, which is a new directory, and takes a backup. A manifest names the branch that was the latest
when the copy started, so no other can continue it. A replay checks the marks again.
The first version forgot the mark at a new leader's empty entry, and so took an election for a rollback; `writesThatAForcedRecoveryLostAreRestored` showed that.
A check of the next entry alone was rejected, because an idle group has none. So was choosing the branch by time, which would depend on the archiver's clock.

**Cost.** 16 more bytes in a request, only in group format 5; `mark` and `archive_branch` in a manifest. Earlier builds restore such a backup, but refuse its later times. Speed was not measured.

**Before format 5.** Those entries have no mark, so the same loss remained until `finalize-upgrade`. The logged clock identifies them instead, which needs nothing new from the leader. On each new connection, the archiver
reads the leader's log backwards to the last data entry, and compares its clock with that of the archive, or else of the backup's checkpoint. A replay compares the clock of the backup with that of the archive.
That costs a request for each entry without data and each earlier term on the way.

The first version only checked that the entry at the backup's position was not from after the backup. It missed a lost write whose position had gone to an entry without data, such as a marker of `verify`.
It also accepted a log that no longer had the entry, to spare an idle group a gap. Logs are cut by size, so that state is rare, and it now counts as a rollback.
The cost is a gap and a backup at each new connection to such a group, until its next write or `finalize-upgrade`.

**Tests.** `MarkSequenceTest`, `LoggedClockCheckTest`, and in `RestoreCompletenessTest`, `aBackupWithoutMarksIsNotContinuedByEntriesWithoutData`, `aRollbackOfAllVolumesDoesNotMixTwoLogs` and `aRollbackOfAGroupWithoutMarksDoesNotMixTwoLogs`.
