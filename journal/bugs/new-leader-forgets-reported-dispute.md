# A new leader served slots that its predecessor held as disputed

**Found by** reading the fix for [a recovered group](recovered-group-serves-disputed-slots.md), and reproduced in process.

**How it showed.** A claimant was named as lost by a recovered group, and returned with the higher epoch. It refused the slots after the other owner's report.
Its next leader acknowledged a write to them, as did its first leader before that report.

**Cause.** A hint without a higher epoch counts only after a report. The leader asked for that after 1 s, and kept it in memory.

**Fix.** `InheritedDisputes` logs the reported slots of each group. Later leaders hold them, even without a hint, until that group's report, its removal, a resolution or a new history ends the dispute.
A new leader also holds slots whose hint is in their own generation above 0, until its first request to that group has ended.

**Rejected.** Holding the slots of every hint until a report: the last view of a lost group never expires.

**Cost.** One metadata row, which an earlier build ignores, and one entry for each change of a dispute. After a leader change, the end of a dispute needs the other group's answer.

**Open.** The owner with the higher epoch serves until the first report if the hint arrives after its leader's start, which takes 1 s, or if the other group does not answer.
Such a hint is also normal after a move whose source has stopped since, and the target must serve then.

**Tests.** `ReturnedGroupTest.newLeaderHoldsSlotsThatTheOtherOwnerHasReported`, `newLeaderServesSlotsWhoseDisputeEndedWithoutALeader` and `firstLeaderOfAReturnedClaimantAsksTheOtherOwnerBeforeItServes`.
`returnedClaimantHoldsSlotsWhoseOtherOwnerHasNeverAnswered` is expected to fail.

**Outcome.** [Ballots](../slot-ballots.md) have replaced claims, and the code and tests named above are deleted. No slot gets a second confirmed owner, so no leader has a dispute to remember. `RandomBallotsTest` checks that after every event.
