# The last survivor set its intact store aside for a corrupt entry that it had flushed

**Found by** an independent test of the fix for [the last survivor](last-survivor-sets-its-log-aside.md).

**How it showed.** After one flipped bit in the newest log segment, `force-recover` found no log. `status` called the volume empty, and suggested `init`.

**Cause.** Compaction cannot drop the newest segment, and a log does not open with damage in it. Only a whole log could be copied back from `set-aside-N`.

**Fix.** The data is set aside as before, since a copy whose files are from different moments looks the same, and must match no membership. If the whole log cannot be copied,
`restore-log` verifies and copies the store, with the entries after it from the newest segment's intact batches (`IntactSuffix`). A store that is ahead of its log is restored too.
Without any log, `status` and `force-recover` name the members that have set data aside.

A related mistake was found by reading: a member that had partly caught up hid its corrupt log of unknown length. `force-recover` now ignores such a log only if the best log has admitted that member again.

**Cost.** Free space for a copy of the store. A start that finds a corrupt log reads its newest segment again.

**A gap after the store.** At first, nothing was restored if the store lacked a corrupt entry before the last intact one, although the store and the entries before the gap are a valid prefix of the log.
That prefix is now restored. The volume still reports the log's last intact position, so `force-recover` refuses until `--lost-member` accepts the loss of the entries behind the gap, which stay in `set-aside-N`. A missing or truncated newest segment was [fixed later](lost-newest-segment-blocks-restore.md).

**Tests.** `LastSurvivorTest.keepsItsStoreWhenTheLogCannotBeOpened`, `RecoverySourceTest.restoresTheStoreAndTheEntriesBeforeTheDamageInTheNewestSegment`, and in `RecoveryOperationsTest`
`namesTheSetAsideDataOfAGroupWithoutALog` and `refusesACorruptLogOfUnknownLengthUnlessTheSourceHasReadmittedItsMember`. `RecoverySourceTest.restoresTheEntriesBeforeACorruptUnflushedOne` has the gap.
