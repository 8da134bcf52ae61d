# An interrupted rebuild made restorable set-aside data unusable

**Found by** an independent test of the fix for [a corrupt newest segment](corrupt-newest-segment-discards-store.md).

**How it showed.** A follower set its data aside at a start, and the other volumes were lost during its rebuild. After a rebuild by snapshot, `force-recover` found no log.
After one by log it advised `--lost-member`, which lost 900 of 1,200 acknowledged values that `set-aside-N` held.

**Cause.** A member adopts the leader's history before it has the data. The tool and `Volume.restoreLog` both required a volume without a history.

**Fix.** Both also accept a volume of the same history whose log ends before the set-aside one. The member must still know no leader, and afterwards matches no membership.

**Cost.** The copy replaces the partly rebuilt data.

**What remains.** Data that a running member sets aside while it has a leader is not recorded as restorable. An installed snapshot ends the record, even if it is earlier than the set-aside log. Both are from reading.

**Tests.** `RecoverySourceTest.restoresTheLogAfterAnInterruptedRebuild` and `RecoveryOperationsTest.restoresTheLaterSetAsideLogOfAMemberWhoseRebuildWasInterrupted`.
`RecoverySourceTest.doesNotRestoreTheLogOverAnEqualOrLaterOne` replaces a test that required the bug.
