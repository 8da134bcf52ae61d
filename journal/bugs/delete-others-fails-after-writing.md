# `restore-records --delete-others` wrote records and then refused the cluster

**Found by** reading the code, and reproduced on real processes.

**Symptom.** On a cluster of release 0.1.0, it restored the records, deleted nothing, and failed with "run finalize-upgrade first".

**Cause.** It first asked for the slots' owners after a group's writes. That step also needs the administrator's password and a leader for each slot.

**Fix.** The check before the first write includes that step.

**Cost.** Up to two more rounds of status requests for each group.

**Test.** `RestoreCompletenessTest.deleteOthersChangesNothingBeforeTheFormatWithMoves`.
