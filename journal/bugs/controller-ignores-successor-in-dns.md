# With `addresses.template`, the controller never seats its successor

**Found by** an independent test of the controller.

**How it shows.** The successor ran, but the controller kept waiting for it to start, and repaired no other member of that group.

**Cause.** `LiveSite.observeGroups` asks only the seats and the listed names, and a template lists none.

**Open.** No fix has been tried yet. A round could also ask every name that the last inventory assigns.

**Test.** `LiveSiteTest.seatsASuccessorThatOnlyTheAddressTemplateResolves` is expected to fail.
