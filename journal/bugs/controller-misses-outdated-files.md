# A controller with an outdated password or `group-changes` silently repairs nothing

**Found by** an independent test of the controller.

**How it shows.** With an old password, no member was replaced, and `RejoindbControllerFailing` stayed silent. With an old `group-changes`, an added group was not repaired, and the log had no line about it.

**Cause.** Only exceptions count as failures. A rejected request or status is a result, and a round skips the check of the layout.

**Fix.** A refused request, a group whose members all reject the status request, and a failed `LayoutCheck` count as failures. The known groups are still repaired. Before each `list`, the controller has one leader check the administrator's password, with a request that names no action.

**Cost.** One request for each `list`.

**Test.** `LiveSiteTest.countsARoundInWhichEveryProcessRejectsThePassword` and `countsARoundWhoseLayoutLacksAGroupWithSlots`. The administrator's password was checked on real processes.
