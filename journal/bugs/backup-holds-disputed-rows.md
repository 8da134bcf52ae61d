# A backup during a stored dispute had the older rows

**Found by** reading the fix for [an invisible dispute](stored-dispute-is-invisible.md), and reproduced on real processes.

**How it showed.** A recovered group refused slots of which another group retained the newest rows. `backup` and `export` exited with 0, and the export had the overwritten value.

**Cause.** The tools checked only that each slot has one owner. A restore then ends the dispute, and deletes the retained rows.

**Fix.** A backup reads the `DisputeRow` of each copy, and waits as it does for two owners. A restore or an export refuses a group's state that has the row.

**Cost.** No backup completes until the dispute is resolved. A time within it is refused for all slots of that group.

**The archiver** followed only the ownership, and stayed `current` while such a time was refused. It now repeats each entry that writes the row in a file `INDEX.dispute`, which earlier builds ignore, and reports the slots as a `GAP`.

**Tests.** `RestoreCompletenessTest.aBackupWaitsWhileAnotherGroupRetainsTheNewerRowsOfDisputedSlots` and `MovedSlotsRestoreTest.aTimeIsRefusedWhileTheOnlyOwnerDisputesItsSlots`.
`theArchiverReportsAGapWhileTheOnlyOwnerDisputesItsSlots` covers the archiver.
