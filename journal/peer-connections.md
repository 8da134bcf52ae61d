# Peer connections

## Problem

The core talks to processes, not names: a zombie, its replacement and a process that holds somebody
else's volume may all answer for one member. A witness has 50 cores. A core restarts inside its
process after corruption. Any side may be the only one that knows an address. And at 2,000 replicas,
an idle connection must cost nothing.

These decisions were made by argument before the first run; none of the rejected options was built.

## What a connection belongs to

| Option | Why not |
| --- | --- |
| A pair of cores, named in the handshake | A restart inside the process must close and redial everything. A process that refused a volume of its own group has two cores in that group, under two names, behind one address: a dialer cannot say which it means. |
| **A pair of processes; each side lists its cores on it** | Chosen. Witnesses, donors and restarts are all the same thing: the list changes. It costs 9 bytes per message. |

The handshake therefore names the cluster and the two members, while groups and process ids follow
in the first authenticated frame. The name already implies the group, so an address that was recycled
to another group is still rejected in the handshake.

## When both sides dial

Letting only the lower name dial fails when only the other side knows an address. Keeping both
connections, one per direction, is simple, but no TCP acknowledgement can then ride on a reply.
Closing the duplicate at once has a race: the other side may not have finished the winner's handshake,
sees its only connection close, and takes that as a reason to elect. So both sides send on the
connection with the lower random id, and close the other a second later.

## Dead connections

Pings would wake each process several times a second for its idle links between followers, and would
report a paused process as disconnected, which the core reads as a hint that it is gone. TCP keepalive
with `TCP_USER_TIMEOUT` wakes nobody, and ends the long retransmission back-off after a partition.
The core's own timeouts cover silence.

`onConnectionRefused` carries only an address. With a stale address file, the address listed for one
member can be the new address of another member of the same group, and the rejected handshake would
make the leader drop that healthy voter. A refusal is therefore not reported for an address that a
connected process has.

## Connections that deliver nothing

Relying on the kernel was wrong behind a proxy, which acknowledges segments and keepalives itself. When one discarded the
bytes of the open connections, 0.1.0 stayed down, although new connections worked.

| Option | Why not |
| --- | --- |
| Close after a read timeout | Reports a paused peer as disconnected, and needs heartbeats on every idle link. |
| Require a pong within seconds | A ping may be queued behind 48 MiB, so a slow link would be replaced again and again. |
| **Ping after unanswered traffic, accept any byte as the answer, and dial before closing** | Chosen. A paused peer cannot complete the handshake, so a false suspicion costs only a dial. |

A busy or idle link gets one ping per side in 30 s. Only that one needs a real pong, within 15 s: it covers a lost
outbound direction while the peer keeps sending and cannot replace the connection itself. Version 1 has no ping, but
answers a core list of a higher version with an address list. That makes the receiver recompute its addresses, so
version 2 has frames of its own.

A version 1 peer that never sees the old connection close keeps the lower random id, and closes the replacement
unless that draws a lower one. With one 0.1.0 member, and a proxy that also dropped FINs, six successive stalls took 6.6,
5.9, 11.1, 29.3, over 40 and 5.3 s until the group was fully healthy. With ids that decrease each second, they took 5.3, 5.1,
4.2, 4.2, 5.0 and 5.3 s (loopback, a busy 32-core machine). The nonce keeps 80 random bits. Between later versions
a wrong clock only costs time, because each side drops a stalled connection when it has another.

The first version told the core about lost frames if the replaced connection had been silent. With only one direction
lost it is not silent, so the test is now whether its last ping got a pong.

Gossip (30 s) and image connections (5 s) already had read timeouts.

## TLS without host names

Host name checks do not fit addresses that change at every restart, and client certificates do not
fit the server-only certificates that many authorities issue. Without either, any holder of a trusted
certificate could relay the handshake. The proofs therefore include the TLS exporter value, which
Java 25 exposes.
