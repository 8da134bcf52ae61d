# `rolling-restart` succeeded without restarting a renamed member

**Found by** an independent test of the operator's tools. The cases of `drain` and of a replacement during the run came from reading.

**Symptom.** `orders-0-5` had replaced `orders-0-2`. The command could not reach the group for its first 4 s, then restarted five of the six processes and exited with 0.
`drain` could overlook a member on its machine in the same way.

**Cause.** Both took the names from one round of status requests. Without an answer, that has the layout's initial names.

**Fix.** `rolling-restart` takes a group's names from a status with a leader, and repeats that until no name is new.
`drain` takes the final names from one round in which every group has a leader on another machine. It moves the leaders of the possible residents first, so an outage elsewhere does not delay that.
`verify`, `finalize-upgrade` and `safe-to-stop` already required a leader.

**Failed attempt.** The first fix of `drain` trusted the address file for a group without a leader, and listed the members again after the moves. An independent test of that change got "Safe to stop" twice where the stop ended a quorum:
with an outdated address file, and when a resident's group became unreachable before the second listing.
The second fix asked each group only until it had a leader. A further test showed that it missed a member, or a leader, that arrived while it waited for another group.

**Cost.** Two more status rounds per group. While any group has no leader, `drain` of any machine gives no verdict and runs no hook, and can time out. `safe-to-stop` with the members' names still works.

**Test.** `RenamedMemberTest`.
Its `findsTheHostMembersWhileAGroupOnOtherMachinesHasNoLeader` is expected to fail.
