# A member that nobody can dial can lead

**Found by** reading, while [its loopback case](own-name-resolves-to-loopback.md) was fixed.

**How it shows.** A member with a wrong `--advertise`, or behind an inbound firewall rule, dials its peers, becomes a voter and accepts the leadership. Clients are then redirected to an address that refuses them.

**Cause.** Consensus needs only outbound connections. A leader checks its own address only if that is a host name, and [hands over](zombie-leader-same-dns-name.md) only if it has reached itself before.

**Open.** No fix has been tried. Stop that member.

**Test.** `SharedNameTest.aMemberThatNobodyCanDialDoesNotBecomeLeader`, expected to fail.
