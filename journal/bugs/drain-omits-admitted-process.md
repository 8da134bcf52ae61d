# `drain` called a machine safe although a group needed its voter

**Found by** an independent test of the operator's tools.

**How it showed.** The address file named a replacement on another machine, which waited for the lock. `drain` did not look at the group, and stopping the old process ended its quorum.

**Cause.** A member had one address in the status: the configured one, if any process answered there.

**Fix.** The status also has `admitted_address`, where the process that holds the seat runs. A member is on a machine if either address is. The hook of `rolling-restart` gets the admitted
address, and that of `drain` the one on the drained machine. While a leader answers, the seat's address counts only if its process answers or the leader hears from it; otherwise a hook would get the address of a dead process.

A test of this fix broke it with a leader whose replacement had refused its volume, and so hid the leader. Without a visible leader the seat's address now always counts, and a refused process hides no other.
A replacement on an empty volume still hid a serving leader, so that `status` called its group unavailable. No process hides one now.

**Cost.** None.

**Test.** `GroupAnalysisTest.listsTheAddressOfTheVoterBeforeThatOfItsWaitingReplacement`, `groupIsAvailableWhileItsLeaderServesBesideAnEmptyReplacement` and `listsTheAddressOfALeaderThatItsReplacementHides`.
