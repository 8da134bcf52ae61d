# `restore-records --delete-others` wrote records and then refused the cluster

**Found by** reading the code, and reproduced on real processes. An independent test of the operator's tools found it too.

**Symptom.** On a cluster of release 0.1.0, it restored the records, deleted nothing, and failed with "run finalize-upgrade first".

**Cause.** It first asked for the slots' owners after a group's writes. That step shared the move commands' check for format 4, and also needs the status of a leader for each slot.

**Fix.** That step accepts any format, and is part of the check before the first write. The first version only refused earlier, so undoing writes during an upgrade meant giving up the downgrade.

**Cost.** Up to two more rounds of status requests for each group.

**Tests.** `RestoreCompletenessTest.deleteOthersWorksBeforeTheFormatWithMoves` and `deleteOthersChangesNothingIfItCannotFindTheOwners`.
