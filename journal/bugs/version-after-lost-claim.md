# Versions went down after a forced recovery that lost a claim

**Found by** an independent check of client histories, from a known issue.

**Symptom.** A key's new version was below that of its lost write, also in slots that were never claimed.

**Cause.** A claim started a new range of versions, of which no surviving log knew.

**Fix.** Before a claim commits, a further round of its survey makes every other group continue after the claim's first version. A later confirmation starts above their reports. Raising each recovered group to the next range above all groups was rejected: recovering many groups would use up the ranges.

Versions still fell when a group that had been recovered more often than the survivors was given up. A confirmation now announces its first version in the same way. The other groups store it in a row of its own,
which only a claim reads, so recoveries use up no ranges. A restore advances that row by one range, as it does every group. Nothing is known of a recovery by an earlier release.

**Cost.** A claim and a confirmation take one more round, and a claim makes the versions of all groups jump.

**Test.** `SlotOwnerTest.versionsExceedThoseAfterALostClaim`, and the two tests of versions in `ReturnedGroupTest`.
