# An obsolete set-aside log was restored in place of a later one

- **Found by** an independent test of the fix for [a second corruption during a rebuild](interrupted-rebuild-blocks-restore.md), which caused it.
- **Symptom:** a member was rebuilt completely after a corruption at 50 values. At 360 values an unflushed entry of its log was corrupt, and the other volumes were lost.
  `force-recover` restored `set-aside-1` and served 50 values. It should have refused, because of `set-aside-2`.
- **Cause:** the end of the second log was unknown, so the first one counted as possibly later and stayed restorable. Its restore then ended the record of both.
- **Fix:** when the member's log reaches the end of a set-aside one, by an append or a snapshot, the member durably marks that one as unrestorable, before it acknowledges. A start repeats the check.
  A log that is still restorable is thus later than the data that replaced it. Refusing for every log of unknown length would also have blocked the restore after an interrupted rebuild.
- **Cost:** one write of `corrupt-log` per rebuild. If a full disk refuses it, only the next start repeats it.
- **Test:** `RecoverySourceTest.doesNotRestoreAnObsoleteLogAfterACompleteRebuild`.

**Not reproduced.** By reading, if the first set-aside log has an unknown end and a shorter second one is restorable, the restore drops the first's record, and the command does not refuse.
