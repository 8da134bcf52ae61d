# An interrupted rebuild made restorable set-aside data unusable

**Found by** an independent test of the fix for [a corrupt newest segment](corrupt-newest-segment-discards-store.md).

**How it showed.** A follower set its data aside at a start, and the other volumes were lost during its rebuild. After a rebuild by snapshot, `force-recover` found no log.
After one by log it advised `--lost-member`, which lost 900 of 1,200 acknowledged values that `set-aside-N` held.

**Cause.** A member adopts the leader's history before it has the data. The tool and `Volume.restoreLog` both required a volume without a history.

**Open.**

**Test.** `RecoverySourceTest.restoresTheLogAfterAnInterruptedRebuild`, expected to fail.
