# The Java client: routing, retries and cost

## Problem

The client has to find a new leader within milliseconds whether the old one is dead, paused or cut off,
must never apply a write twice, must not open 2,000 connections, and has to drive over a million reads a
second so that benchmarks measure the server.

## Finding the leader

Options considered; only the last was built.

| Option | Why not |
| --- | --- |
| Reload `CLUSTER SLOTS` after a failure, as stock clients do | The map is a hint. Right after a crash it still names the dead leader, and with 400 groups it is large. |
| Retry each call at the next member, following `MOVED` | A follower that has not noticed the crash redirects to the dead leader, so every held call cycles. A paused member costs a whole timeout. |
| Hold the group's calls, and send one linearizable read to all members at once | Chosen. |

Only a leader that a quorum confirms can answer the read, so the answer needs no further check. Followers
hold it during an election, which makes it a long poll. A plain `MOVED` is still followed directly, because
a planned transfer should not open five connections.

A silent leader is probed after 100 ms but not abandoned. Calls move only when another member has
answered, so a slow disk or a pause of the client itself costs a few probes and no resend.

## Connections

Replies come in request order, so on one connection a read waits for the commit of an unrelated write.
Each I/O thread therefore has a read, a write and a large-message connection per leader, opened on first
use. The price is that concurrent calls have no order. Retries across a failover would break it anyway.

Nothing is sent before `RJ.SESSION` has succeeded. That costs one round trip per connection, and keeps a
write from reaching another cluster at a recycled address whatever that server does.

## Overload: a wrong guess

The first version failed a call at once on `NOTAPPLIED ... overloaded`, so as not to add load. In the first
run of the fault tests (32 cores, load average 85) a single `SET` with a two-minute timeout failed that way,
at 100 writes a second: the server also refuses writes that merely waited too long. Retrying all of them
would multiply a real overload. Now at most 1,024 calls per group and I/O thread back off, and the rest
fail at once.

## Deadlines

There is no timer per call. Each I/O thread keeps the earliest deadline, and visits its calls only when
that has passed: about once in 10 s with the default timeout. One 10 ms tick runs while calls are pending.

## Cost

A throw-away program measured the client alone, against a server in the same JVM that answers every `GET`
with the same 1 KiB: closed loop, 1,024 calls in flight per thread, loopback, ParallelGC, three intervals of
2 s. The machine was a 32-core EPYC VM at load average 64, so the CPU figure is the more reliable one.

| I/O threads | Reads/s | Client CPU per read, with system calls |
| --- | --- | --- |
| 1 | 811,000 to 914,000 | 0.77 to 0.80 µs |
| 2 | 1,445,000 to 1,483,000 | 0.81 to 0.90 µs |

That was the first version, so nothing was tuned. It encodes straight into one buffer per event-loop pass,
hands calls to the I/O thread in batches, and allocates no future unless asked.

## Netty 4.1

Spring Boot 3 replaces every Netty artifact with 4.1, and the client did not load. Shading was rejected, because `tls(SslContext)`
takes a Netty type. The client now uses only what both versions have, and its tests run on both. Reading the imports found one
of three incompatibilities. The second test run found the others: a conditional expression whose type was a superclass that only 4.2
has, and a renamed `ChannelOption`. The last one made calls hang, because an exception while connecting was dropped.

## Host names

One name whose lookups hung took all four lookup threads, and the JVM's cache hid new addresses for 30 s.

| Option | Result |
| --- | --- |
| Set `networkaddress.cache.ttl` | Rejected: it is global, and read once. |
| Netty's DNS resolver | Not built: another dependency, which bypasses the system's resolver configuration. |
| One lookup per name, the last address meanwhile, and another letter case for each lookup (chosen) | The client follows its group within about 0.1 s. |

The assumption that every resolver ignores case was wrong: the one behind `jdk.net.hosts.file` does not. A failed lookup is
therefore repeated with the plain name.

## The standby

The client asks for the standby with each watermark refresh, and keeps idle connections to it. By calculation, those refreshes were
about a third of a nearly idle client's packets, so they now travel behind a call where one is due. Neither change was measured by itself;
[slice.md](slice.md) has them together with the server's.

The first version kept a closed standby connection, and queued calls on it once that member led again. They never timed out,
because only open connections are visited. The unit tests never restarted the standby; the upgrade test and the slice's first roll found it.
