# One broken link between two leaders leaves the slots of a move unserved

**Found by** an independent test of the core.

**How it showed.** The link broke between the target's `READY` and the acquisition. The slots got `NOTAPPLIED` for the 45 s that it stayed broken, while `status` called both groups fully healthy. A leader change at the source ended it once.

**Cause.** `MoveHost.sendRequest` dials only the other group's leader, and `status` does not compare a release with the ownership of its target.

**Open.** No fix has been tried yet. Another member could relay the request.

**Test.** `MoveHostTest.triesAnotherMemberIfTheLinkToTheFirstIsBroken` and `SlotOperationsTest.statusReportsSlotsThatAreReleasedButNotAcquired`, both expected to fail. They show the two causes; no test has the whole outage.
