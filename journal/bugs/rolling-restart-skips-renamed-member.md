# `rolling-restart` succeeded without restarting a renamed member

**Found by** an independent test of the operator's tools. The cases of `drain` and of a replacement during the run came from reading.

**Symptom.** `orders-0-5` had replaced `orders-0-2`. The command could not reach the group for its first 4 s, then restarted five of the six processes and exited with 0.
`drain` could overlook a member on its machine in the same way.

**Cause.** Both took the names from one round of status requests. Without an answer, that has the layout's initial names.

**Fix.** `rolling-restart` takes a group's names from a status with a leader, and repeats that until no name is new. For a group without a leader, `drain` counts all its names
in the address file, and waits for a leader if that file lacks a seat. After moving the leaders, it lists the members again.
It does not wait for every group, so that an outage elsewhere need not block the work on a machine.
`verify`, `finalize-upgrade` and `safe-to-stop` already required a leader.

**Cost.** Two more status rounds per group. If a group has no leader and an unlisted seat, as with an address template, `drain` of any machine waits and can time out.

**Test.** `RenamedMemberTest`.
