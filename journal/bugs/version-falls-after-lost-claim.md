# A key's version fell when a forced recovery lost a claim

**Found by** an independent test of forced recoveries.

**How it showed.** A group claimed the slots of a lost group, which returned and held them. A forced recovery of the claimant lost the claim. The returned group served again, and its next write got a lower version than the claimant's.

**Cause.** Only `--resolve-disputes` raised the versions of the remaining owner. This dispute ended when its hint disappeared.

**Fix.** When the other owner's report confirms a dispute, a group continues above that report's version, with [half the gap of a claim](version-falls-after-lost-raise.md). It does so once per dispute and leader, since two such groups would otherwise raise each other without end.
A group that knows the claim only from a hint continues after the version that the recovered claimant announces, when the dispute ends.

**Still open.** The versions fall if the claim is lost before the returned group has its hint, or if that group has no report and misses the announcement. It then serves at once, without asking any group, and no group records that it was named as lost.
Raising the versions at each answer to a confirmation was rejected: it comes after those writes, and each forced recovery in the cluster would use up a range of versions.
The [stored claims](lost-group-returns-after-gossip-restart.md) do not help: they have no version of a key, and the recovered claimant's view replaces them, as it must for the returned group to serve.

**Cost.** One entry, and a gap in the versions, for each leader during a dispute.

**Tests.** `ReturnedGroupTest.versionsOfAReturnedGroupExceedThoseOfAClaimThatIsLostLater` and `versionsOfAReturnedGroupExceedThoseOfALostClaimThatItKnewOnlyFromAHint`. `versionsOfAReturnedGroupExceedThoseOfAClaimThatItNeverSaw` is expected to fail.

**Outcome.** [Ballots](../slot-ballots.md) have replaced claims, and the code and tests named above are deleted. Every log stores the version floor before any group serves above it. See `SlotRecoveryTest.versionsExceedThoseOfALostOwnerThatAloneHadItsAssignment` and `RandomBallotsTest`.
