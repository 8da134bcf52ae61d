# A controller with an outdated password or `group-changes` silently repairs nothing

**Found by** an independent test of the controller.

**How it shows.** With an old password, no member was replaced, and `RejoindbControllerFailing` stayed silent. With an old `group-changes`, an added group was not repaired, and the log had no line about it.

**Cause.** Only exceptions count as failures. A rejected request or status is a result, and a round skips the check of the layout.

**Open.** No fix has been tried yet. Rejections and a failed `LayoutCheck` could count as failures, while the known groups are still repaired. The administrator's password needs a periodic check.

**Test.** `LiveSiteTest.countsARoundInWhichEveryProcessRejectsThePassword` and `countsARoundWhoseLayoutLacksAGroupWithSlots` are expected to fail.
