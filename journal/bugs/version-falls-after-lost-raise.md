# A key's version fell after the forced recovery of a group that had a dispute

**Found by** an independent test of [the fix for a lost claim](version-falls-after-lost-claim.md), which caused it.

**How it showed.** A returned group found a dispute, served its other slots, and was recovered from a log before the dispute. The next version of an undisputed key was lower than a lost one.

**Cause.** The dispute and the confirmation each continued a random 2^36 to 2^37 above the other group's version. No group knew of the first choice.

**Fix.** A dispute adds exactly 2^35, so a later confirmation exceeds it by at least as much.

**Rejected.** Announcing the version as a claim does: the claimant would continue from it, and its writes would again exceed those of the returned group.

**Cost.** Each of the two gaps covers two days of 200,000 writes per second instead of four.

**Test.** `ReturnedGroupTest.versionsExceedThoseThatALostLogIssuedDuringADispute`.
