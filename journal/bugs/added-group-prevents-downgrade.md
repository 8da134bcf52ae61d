# `add-groups` before `finalize-upgrade` prevented a downgrade

**Found by** reading the code, and reproduced in process.

**Symptom.** The new groups got format 5, whose volumes the earlier build refuses.

**Cause.** `add-groups` activated the latest format, as `init` does.

**Fix.** Added groups get format 4 unless a process of another group reports the latest.

**Cost.** If no other group answers at that moment, the new groups need `finalize-upgrade`.

**Test.** `GroupUpdaterTest.addedGroupGetsTheLatestFormatOnlyAfterTheFinalization`.
