# A member that nobody could dial became the leader

**Found by** reading, while [its loopback case](own-name-resolves-to-loopback.md) was fixed.

**How it shows.** A member with a wrong `--advertise`, or behind an inbound firewall rule, dials its peers, becomes a voter and accepts the leadership. Clients are then redirected to an address that refuses them.

**Cause.** Consensus needs only outbound connections. A leader checked its own address only if that was a host name, and [handed over](zombie-leader-same-dns-name.md) only if it had reached itself before.

**Fix.** A process asks its peers to connect to its advertised address until one has (`AddressConfirmation`), and its report says whether that is still pending. Such a member is neither standby nor handover target.
If it wins an election, it hands over. A process cannot check this alone: it reaches itself behind a firewall, and fails to without hairpin routing.

The rule only ranks members. Where no advertised address is open to the peers, a plain refusal would end all handovers.

That left a firewall on the client port alone, and one that is added later. Repeated handshakes would time out on a saturated machine, and move leaders. A leader therefore has its peers open a plain TCP connection
to its client port (`ClientPortMonitor`), which the kernel accepts however busy the process is, and only a reported failure counts. Since peers may be barred from all client ports, the leader must also reach that peer's.

**Limits.** A rule that blocks only the clients' machines is invisible to the members. A member learns of a blocked client port only once it leads, which costs 6 s, or up to 16 s if it led already.

**Cost.** One more handshake with each peer at a start. Peer protocol 3 gains a frame, a connection purpose and a field of the report. The check of the client port adds two frames, and one connection from each follower to the leader every 10 s.

**Test.** `SharedNameTest.aMemberThatNobodyCanDialDoesNotBecomeLeader`. The other test of that class had relied on this bug to make its leader, and now confirms the address first.
In `ConsensusNetworkTest`: `reportsALeaderWhoseClientPortAloneIsClosedUntilItOpens` and `reportsNothingIfMembersAreBarredFromAllClientPorts`.
`reportsALeaderWithAClosedClientPortIfMembersAreBarredFromAllClientPorts` is expected to fail. The members observe the same in both.
