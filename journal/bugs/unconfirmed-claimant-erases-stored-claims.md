# A forced recovery of the claimant erases the stored claims

**Found by** an independent test of the stored claims.

**How it shows.** Group 0 claimed slots of the stopped group 1, overwrote a key, and was force-recovered from a log with the claim. Then group 1 was started.
In 3 of 3 runs, it returned the old value, and acknowledged a write that `--resolve-disputes` deleted.

**Cause.** `Topology.setOwnership` yields no claims while the group needs confirmation. That view has the highest version, so every replica takes it as a withdrawal.

**Fix.** The view of an unconfirmed group repeats its stored claims, as [during a replay](restarted-claimant-withdraws-claims.md). The recovered log is not used, because it may have ranges that the group has since released.

**Cost.** A claim that the recovery has lost is withdrawn only by the confirmation.

**Test.** `StoredClaimsTest.leaderKeepsTheClaimWhileItNeedsConfirmation`.
