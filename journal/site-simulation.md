# What grows with the site

## Problem

A replica's cost should not depend on the number of groups. The only evidence was a test of one leader change over
in-memory channels. Nothing had run restarts of 2,000 replicas, or a failure of many at once.

## How to simulate 20,000 replicas

| Option | Verdict |
| --- | --- |
| Netty's local channels, as in `GossipTest` | Real time, and each replica decodes its own copy of each view: 80 million views of 1.1 kB at 4,000 groups. Not built. |
| All cores and all gossip on one event loop | Creating a group runs the loop, so the set-up is quadratic. Not built. |
| Give gossip a host interface; record each group's real cores alone; replay their events | Chosen. Messages pass as objects and are charged their encoded size, so views are shared. |

The replay is exact as long as gossip does not act on the cores. It does so only through watermarks and leader
balancing, which are left out.

The run of 4,000 groups reported 2,684 kB of heap for the views, less than their objects need. The 7 GB of the site
were still partly reachable during that measurement, which is the likely cause. The site is now released first, and the
documented figure is ten times that of 400 groups; the run was not repeated. It also predates later changes to
the timeouts and handover of the cores, which moved the traffic of 400 groups by about 1%.

## Findings

Commit 0c9c254 has the simulation with the earlier protocol. Figures are per replica, at 400 groups.

| | Before | After | Change responsible |
| --- | --- | --- | --- |
| Replicas with a wrong slot map 20 s after a zone failure | 1,331 of 1,333 | 0 | Fallback links |
| Cold restart | 658 kB | 350 kB | Digest and staggered dialing |
| Rolling restart | 2,618 kB | 1,194 kB | The same |
| Steady | 140 bytes/s | 140 bytes/s | |

The changes were measured together. The last column follows from when each is active.

**A zone failure cut replicas off.** The wrong guess had been that six random links are plenty. With a third of the
site down, all three neighbors are dead with probability 1/27, and no inbound link is left with probability e^-2.
That is one replica in 200. It served a stale map until the zone came back, and if it led, every other replica
kept listing its dead predecessor. The Java client would have found the leader through the group's members, but a
client that trusts the map would not.

| Option | Verdict |
| --- | --- |
| More links | Lowers the probability, at a cost in every flood. |
| Replace each unreachable neighbor | Opens extra links for every restart of a neighbor. |
| Dial random replicas only while all three are unreachable | Chosen. Every live replica then has an outbound link, and a closed set of those is very unlikely to be small. |

**A link began with every view in one frame.** A restarted replica received the table on each link, and sent it back.
Reading the code showed two worse faults, which the simulator's unlimited links cannot show. The frame (160 kB at 400
groups) exceeds Netty's 64 KiB high-water mark, so the next message closed the link if the peer was slow to read, as a
starting JVM is. And at about 10,000 groups it exceeds the 4 MiB frame limit. A link now begins with a digest, and a bit
set per link replaces the send queue. Versions cannot serve as the digest, because a restored group can publish
other contents under the same version; each view has a random id instead. The three links are dialed 100 ms apart,
so that the first delivers the table. That raised the slowest spread of a leader in a rolling restart from 75 ms to
between 135 and 225 ms.

**The slot map was rebuilt after every leader change in the site,** on the core thread. Compiled, that takes 1.5 ms,
which is why it had looked harmless. But one replica among 2,000 is asked so rarely that the code is never compiled.
Thread CPU time in ms of the nth `CLUSTER SLOTS` of a fresh JVM, each after one leader change (400 groups, a throwaway
harness around `TopologyReplies`, three alternating runs on a shared AMD EPYC VM):

| | 1st | 2nd | 10th | 100th |
| --- | --- | --- | --- | --- |
| Rebuilt whole | 63 to 73 | 22 to 28 | 13 to 15 | 3.6 to 6.2 |
| Encoded per group | 58 to 76 | 6 to 11 | 1.3 to 3.0 | 0.9 to 1.0 |
| And node ids without MD5 | 28 to 30 | 8 | 2.2 to 3.1 | 0.7 to 1.1 |

A real replica that has no views yet needs 49 to 67 ms for the first reply. Building it in the background at each
start would spend that CPU in all 2,000 processes to save a stall in the few that are asked, so it was not done.

## Left as it was

- The address file of 2,008 lines costs 0.1 s of CPU at a start, two thirds of it in the JIT compiler, beside 0.85 s
  for the rest. It is parsed on the main thread, and a lazy parser could not reject a bad file at once.
- Watermark requests and the witness's work do not depend on the size of the site.
- [Leader balancing](leader-balancing.md) does not herd at the lag that gossip has.

## A cold restart of 400 groups, on 0.1.0

400 groups of five with the production timeouts, from `scripts/simulate cold-restart`. Times are virtual
and leave out the JVM's start.

| Witnesses | Starts within | Disk latency up to | Terms used, mean | max | Serving after the last start, median | max |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 0.1 s | 2 ms | 1.00 | 1 | 77 ms | 115 ms |
| 0 | 10 s | 200 ms | 1.00 | 1 | 251 ms | 575 ms |
| 1 | 0.1 s | 2 ms | 1.00 | 1 | 76 ms | 127 ms |
| 1 | 10 s | 200 ms | 1.05 | 2 | 0 ms | 1,156 ms |

## All phases with fragmented slots

`scripts/simulate site --groups N` takes the real cores of each group through five phases, and replays their
starts, stops and elections to the production [gossip](../docs/gossip.md) code of all replicas. Links have a latency of
0.25 to 1 ms and no bandwidth limit, and host names have about 40 characters. Times are virtual. Traffic is the
payload that a replica receives, on average; it sends as much. 400 groups take a minute or two, and 4,000 take
about 50 minutes with a 14 GB heap.

Slots are as fragmented as possible: each has moved, and is a range of its own.

| Phase | Per replica | 10 groups | 400 | 4,000 |
| --- | --- | --- | --- | --- |
| Steady | Messages/s; bytes/s | 3.6; 140 | 3.6; 140 | 3.6; 140 |
| | Most links (the mean is 6) | 9 | 13 | 14 |
| | All views, encoded, kB | 628 | 823 | 2,336 |
| Cold restart, starts within 10 s | kB in all | 1,550 | 1,719 | 5,870 |
| | All slot maps right after the last start or election, ms | 110 | 65 | 90 |
| 32 moves a second (10 with 10 groups) | kB/s | 4,158 | 386 | 109 |
| | A new owner is known everywhere: median, maximum, ms | 45, 55 | 55, 65 | 70, 85 |
| Rolling restart in 60 s | Messages/s; kB/s | 4.9; 77 | 37; 96 | 178; 291 |
| | A new leader is known everywhere: median, maximum, ms | 45, 45 | 70, 265 | 205, 680 |
| One zone of three loses power | kB in all | 584 | 622 | 1,848 |
| | All slot maps right after the last election, s | 0.06 | 4.8 | 6.3 |

The steady cost is flat. An event of the whole site costs each replica in proportion to the site, because every
replica learns every new leader. A move republishes all ranges of its two groups, so it costs most where groups are few and fragmented. After a zone failure, about one replica in 200 has lost all of its links, and
takes the transport's 4 s to notice.
