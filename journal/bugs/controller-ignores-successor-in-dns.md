# With `addresses.template`, the controller never seats its successor

**Found by** an independent test of the controller.

**How it shows.** The successor ran, but the controller kept waiting for it to start, and repaired no other member of that group.

**Cause.** `LiveSite.observeGroups` asks only the seats and the listed names, and a template lists none.

**Fix.** A round also asks every name that the last inventory assigns. A name that a round has not asked is not retired, since it may be an operator's replacement.

**Cost.** One further request for each name without a seat.

**Test.** `LiveSiteTest.seatsASuccessorThatOnlyTheAddressTemplateResolves`.
