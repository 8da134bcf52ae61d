# Each restart of a follower moved the leader if hosts could not resolve their own names

**Found by** an independent test of the operator's tools, with hosts files that had only the peers.

**How it showed.** In 6 of 6 restarts, the leader handed over to the new process: `the leader's advertised address does not lead to it`.

**Cause.** Since [a missing record counts at once](record-removed-before-first-check.md), all members of such a group are unreachable, and any of them leads. A new process was reachable from a peer's confirmation until its own second check.

**Fix.** A process with a host name stays unconfirmed until that name has resolved, or a check has found that no peer's name does either. It looks the name up as soon as a peer confirms the address.

Letting the peers decide about a missing record was rejected: they dial the last known IP address of a name that no longer resolves, so they would confirm a removed record.

**Cost.** One lookup at the start. A process that starts during an outage of DNS is unconfirmed until its next check.

**Test.** `ConsensusNetworkTest.isNeverReachableIfOnlyItsPeersResolveItsName`.
