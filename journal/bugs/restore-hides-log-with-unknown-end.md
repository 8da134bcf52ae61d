# The restore of a set-aside log hid an earlier one with an unknown end

**Found by** a reading of `CorruptLog`, and reproduced on real processes.

**How it showed.** A member set aside a log whose end it could not read. A second corruption during its rebuild set aside a shorter log, and the other volumes were lost.
`force-recover` restored the shorter log and served 100 of 200 keys. It neither refused nor mentioned the first directory, whose files were kept.

**Cause.** The restore raises the data directory's number. `CorruptLog.readRecord` then keeps only logs that are known to end later.

**Fix.** Before the switch, `CorruptLog.keepUnknownEnds` writes the record again under the current number. The command refuses until `--lost-member` names the member. The format is unchanged.

**Cost.** That option is also needed if the rebuild was complete, since the two logs cannot be compared.

**Test.** `RecoverySourceTest.reportsAnEarlierLogWithAnUnknownEndAfterARestore`.
