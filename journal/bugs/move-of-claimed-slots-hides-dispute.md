# A move of claimed slots let a returned group serve its old rows

**Found by** an independent test of the core.

**How it showed.** Group 0 claimed slots of the lost group 1 and moved them to group 2, which was killed at the release. Group 1 returned, answered with the value from before the claim,
and acknowledged a write that `--resolve-disputes` then deleted. Without a fault, the same happened for a few milliseconds of the move.

**Cause.** Only owned ranges were hints and [stored claims](lost-group-returns-after-gossip-restart.md). From the source's release until the target's next view, no hint had the higher epoch.

**Fix.** Replicas also store the ranges that a group has released in a generation above 0. A leader refuses its slots if another group has released them in a higher epoch,
a target refuses to import them, and claims, confirmations and resolutions choose an epoch above it.

A release is not taken for an owner hint of its recipient. It stays in the source's view after further moves, so each later owner would poll that recipient forever, and hold the slots after each election.

The dispute now also outlasts a forced recovery that loses the import. A resolution that keeps slots therefore continues after the versions that the other groups report.

**Cost.** `slot-claims` keeps released ranges, in the same format. After a lost import, the returned group needs `--resolve-disputes` to serve its old rows.

**Tests.** `ReleasedClaimTest`, `StoredClaimsTest.storesAndSpreadsAReleasedClaim`. Without the target's check, the move in `ReleasedClaimTest.targetRefusesAnImportOfSlotsThatTheClaimantHasReleased` was accepted.
