# One broken link between two leaders left the slots of a move unserved

**Found by** an independent test of the core.

**How it showed.** The link broke between the target's `READY` and the acquisition. The slots got `NOTAPPLIED` for the 45 s that it stayed broken, while `status` called both groups fully healthy. A leader change at the source ended it once.

**Cause.** `MoveHost.sendRequest` dialed only the other group's leader, and `status` did not compare a release with the ownership of its target.

**Fix.** After a failure of the link, `MoveRoute` chooses the next member of that group, which relays the requests to its leader. `status` lists released slots that no group owns.

**Cost.** The slots wait until the link has failed, which takes up to 5 s if it is silent. A follower of an earlier release relays nothing.

**Test.** `MoveHostTest.triesAnotherMemberIfTheLinkToTheFirstIsBroken` and `followerRelaysARequestToItsLeader`; `SlotOperationsTest.statusReportsSlotsThatAreReleasedButNotAcquired`.
