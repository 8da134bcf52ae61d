# An interrupted rebuild made restorable set-aside data unusable

**Found by** an independent test of the fix for [a corrupt newest segment](corrupt-newest-segment-discards-store.md).

**How it showed.** A follower set its data aside at a start, and the other volumes were lost during its rebuild. After a rebuild by snapshot, `force-recover` found no log.
After one by log it advised `--lost-member`, which lost 900 of 1,200 acknowledged values that `set-aside-N` held.

**Cause.** A member adopts the leader's history before it has the data. The tool and `Volume.restoreLog` both required a volume without a history.

**Fix.** Both also accept a volume of the same history whose log ends before the set-aside one. The member must still know no leader, and afterwards matches no membership.

Two related mistakes were found by reading. Data that a member set aside while it had a leader was not recorded as restorable, and any installed snapshot ended the record.
Such data is now recorded, and the restore verifies it. The record lasts while the member's log is behind it in the same history.

**Cost.** The copy replaces the partly rebuilt data.

**A second corruption** during the rebuild overwrote the record, or invalidated it if the member had no history yet, so `force-recover` overlooked the first, longer log.
The record and the status now keep each previous log that may end later. The tool checks all of them, and the member restores the latest restorable one.
A previous log of unknown length is kept too, so a recovery can need `--lost-member` although the rebuild had completed.
`RecoverySourceTest.restoresTheLaterLogAfterASecondCorruptionDuringTheRebuild`, the two tests after it and `RecoveryOperationsTest.considersTheLaterLogThatWasSetAsideBeforeASecondCorruption` cover it.

**Tests.** `RecoverySourceTest.restoresTheLogAfterAnInterruptedRebuild` and `RecoveryOperationsTest.restoresTheLaterSetAsideLogOfAMemberWhoseRebuildWasInterrupted`.
`RecoverySourceTest.restoresAWholeLogThatWasSetAsideWithALeader` and `restoresTheLogOnlyOverAnEarlierSnapshot` cover the related mistakes.
`RecoverySourceTest.doesNotRestoreTheLogOverAnEqualOrLaterOne` replaces a test that required the bug.
