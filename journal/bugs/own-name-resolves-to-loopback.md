# A member whose own name resolved to 127.0.1.1 led a group that no client could reach

**Found by** an independent test of reported deployment problems.

**Symptom.** One machine's `/etc/hosts` mapped its own name to 127.0.1.1. Its member dialed out, became a voter and, in a rolling restart, the leader.
Every client was redirected to a port that refused connections.

**Cause.** `ListenAddresses` accepted a loopback address for any host name, and consensus needs only outbound connections.

**Fix.** If another member of its group resolves beyond loopback, a process skips the loopback addresses of its host name, and waits with `WAITING_TO_START`
if there is no other. `localhost`, an IP address and `--advertise` are taken as intended.

**Cost.** Such a member stays down until its hosts file or `--listen` is corrected.

A wrong `--advertise` or an inbound firewall rule [had the same effect](unreachable-member-can-lead.md).

**Test.** `ListenAddressesTest`.
