# The last survivor set its intact store aside for a corrupt entry that it had flushed

**Found by** an independent test of the fix for [the last survivor](last-survivor-sets-its-log-aside.md).

**How it showed.** After one flipped bit in the newest log segment, `force-recover` found no log. `status` called the volume empty, and suggested `init`.

**Cause.** Compaction cannot drop the newest segment, and a log does not open with damage in it. Only a whole log could be copied back from `set-aside-N`.

**Fix.** The data is set aside as before, since a copy whose files are from different moments looks the same, and must match no membership. If the whole log cannot be copied,
`restore-log` verifies and copies the store, with the entries after it from the newest segment's intact batches (`IntactSuffix`). They must reach the log's end without a gap. A store that is ahead of its log is restored too.
Without any log, `status` and `force-recover` name the members that have set data aside.

A related mistake was found by reading: a member that had partly caught up hid its corrupt log of unknown length. `force-recover` now ignores such a log only if the best log has admitted that member again.

**Cost.** Free space for a copy of the store. A start that finds a corrupt log reads its newest segment again.

**What remains.** Nothing is restored if the store lacks a corrupt entry before the last intact one. The data stays in `set-aside-N`. A missing or truncated newest segment was [fixed later](lost-newest-segment-blocks-restore.md).

**Tests.** `LastSurvivorTest.keepsItsStoreWhenTheLogCannotBeOpened`, `RecoverySourceTest.restoresAStoreOnlyIfItCoversTheDamageInTheNewestSegment`, and in `RecoveryOperationsTest`
`namesTheSetAsideDataOfAGroupWithoutALog` and `refusesACorruptLogOfUnknownLengthUnlessTheSourceHasReadmittedItsMember`.

**Open.** `RecoverySourceTest.restoresTheEntriesBeforeACorruptUnflushedOne` is expected to fail, and shows what remains.
