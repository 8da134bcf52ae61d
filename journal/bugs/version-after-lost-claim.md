# Versions went down after a forced recovery that lost a claim

**Found by** an independent check of client histories, from a known issue.

**Symptom.** A key's new version was below that of its lost write, also in slots that were never claimed.

**Cause.** A claim started a new range of versions, of which no surviving log knew.

**Fix.** Before a claim commits, a further round of its survey makes every other group continue after the claim's first version. A later confirmation starts above their reports. Raising each recovered group to the next range above all groups was rejected: recovering many groups would use up the ranges. The versions of a group that is given up as lost remain unknown.

**Cost.** A claim takes one more round, and makes the versions of all groups jump.

**Test.** `SlotOwnerTest.versionsExceedThoseAfterALostClaim`.
