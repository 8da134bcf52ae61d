# With DNS names, a replacement never met the leader that it replaced

**Found by** an independent test of deployments with DNS names.

**How it showed.** The leader's name moved to its replacement while the leader still ran. Followers redirected to the name, the replacement knew no leader, and no new connection
reached the group. `status` advised `init`.

**Cause.** Both processes advertised the same `name:port`, which each took for itself, so neither dialed the other. A newcomer reports only to a leader that it is connected to.

**Fix.** Every 2 s, a process with a host name dials its own address. The handshake rejects the process itself, and connects it to any other. While two connected processes share a name and
an address, either hands over the leadership, whichever way the record points. An image connection falls back on the IP address of the existing link. `status` ignores an empty volume's
"no membership" while another member has a log.

A test of this fix broke it with a replacement that waits for the volume's lock, and so has no peer port, and with a record that is only removed. A leader now also hands over after two checks that found a
closed port, or no record while a peer's name resolves. It must have reached itself once before, or a network without hairpin routing would make every leader hand over for good.
That condition [left a gap](record-removed-before-first-check.md).

A second test broke that with a name that leads to a host without a route, or to another member. Both now count. TLS failures and handshake timeouts do not: they can affect all members at once.

Having followers tell the old process about the new one would be quicker, but finds nothing if all five names move at once. Dialing only after the DNS answer changes misses a name
whose IP address is a proxy's.

A leader and a standby that had both lost their records then handed over to each other, and balancing could return the leadership to such a member. Each process now
[reports its state](unreachable-member-can-lead.md), and only a member that is reachable takes over.

Such a member also campaigns last and loses ties, so it is elected only if no other voter can win (`UnreachableLeaderTest.reachableMemberWinsTheElection`).

**What remains.** A leader notices the change only with its next check. The fake scheduler's random faults use no host names.

**Cost.** One lookup and one rejected handshake every 2 s in each process with a host name. New connections fail for up to those 2 s and a handover.

**Tests.** `DnsFaultsTest` on real processes, `SharedNameTest`, `UnreachableLeaderTest`, `ConsensusNetworkTest.reportsAHostNameThatNoLongerLeadsToTheProcess` and `GroupAnalysisTest.doesNotAdviseInitBecauseTheLeadersReplacementIsEmpty`. No test covers the fallback of image connections or the missing route.
