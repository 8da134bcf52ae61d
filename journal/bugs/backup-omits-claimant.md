# A backup omitted a claimant, and had the former owner's rows

**Found by** an independent test of the operator's tools, from the code. Reproduced on real processes.

**How it showed.** The added group 2 claimed slots of group 1, which then returned. `backup` exited with 0 and had the outdated value, both with a `group-changes` from before the addition and while group 2 was stopped.

**Cause.** A backup omits a last addition that shows no log, if the other groups own every slot. Unlike a move, a claim leaves the former owner's slots unchanged.

**Fix.** A backup waits while a group's leader refuses slots as disputed.

**Cost.** A backup also waits until a new leader has applied the entries of earlier ones, since it reports no disputes before.

**Limit.** A returned group that has [not learned of the claim](lost-group-returns.md) reports no dispute, and serves the same outdated rows to clients.

**Test.** `RestoreCompletenessTest.aBackupDoesNotOmitAStoppedClaimant`.

**Outcome.** Claims [no longer exist](../latest-restore-point.md#claims-are-gone), so the check, its option and its tests are deleted. Backups and the archiver take the groups from the logs: `RestoreCompletenessTest.theArchiverFollowsAGroupThatItsConfigurationLacks`.
