# Measuring leader changes on a slice of the site

## Problem

The cost of a rolling restart shows only on separate machines with many clients, and the full site is too expensive to
repeat. Nothing in the project ran another system on several machines. `merge` reported as a group's stall the longest that
one generator saw, so a pause of a generator's VM appeared in every group. It also dropped the violation counts.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who drives the machines? | Each follows a fixed schedule by its clock, and abandons a late step. One lost machine spoils no other's schedule. | A coordinator needs remote execution. |
| How does an old build keep its client? | Its client and RESP jars precede the current generator on the class path. `SliceScriptTest` does that with the earlier build, so the generator can use only the released client API. | Its own `bench` records less, and would be a second generator. Histories lack the intended send times. |
| A stall over all generators | Each keeps the wait before every acknowledgement, at most one per millisecond and group. The merge cuts the waits at everybody's acknowledgements. | A record per request grows with the throughput. |
| When did the leader change? | The servers' logs | Polling adds load, and is late. |
| Readiness of etcd and MongoDB | Their own logs. The report rejects overlapping restarts. | A MongoDB client in Python |

The clocks of eight VMs differed by up to 33 ms, which is half of a typical stall. Each machine therefore measures its offset from the
first server, and the report subtracts it.

The slowest of the 300 writes in any 2 s is already a high percentile: 18 ms in the median, in a rehearsal whose write p99 was 20 ms.
The report therefore gives the same figure for windows without a leader change.

## The peers' settings

The rehearsals had 4 groups on 5 four-core VMs, which is a fifth denser than the slice.

**etcd** with an attempt timeout of 500 ms had a slowest write of 520 to 551 ms at 8 of 11 leader changes, and 35 to 43 ms at
the others: requests that it drops during a transfer wait for that timeout. Its p99 was under 60 ms, so the slice uses 200 ms.
Sending every request to the leader would save a hop, but is not what its clients do, and was not tried.

**MongoDB** collapsed in the first rehearsal, with latencies of 100 s, and two of the causes were the instrument's:

- Every set was initiated on member 0, and the placement had put all of those on one machine. The first primaries are now spread.
- With a thread per request and the driver's default pool of up to 100 connections, a primary had 3,000 connections, and one machine
  accepted 70,000 in the run. The pools are now fixed at four connections.

It still fell behind at the full load, with 64 clients, on machines that were 55 to 90% busy. At half the load and without restarts,
its write p50 was 20 ms and its p99 90 ms. In closed loops (6 s each) it completed 440, 870 and 1,240 requests/s per group with 16, 64 and 256
outstanding, at a write p99 of about 0.15, 0.4 and 1.6 s. The load is 775. The likely cause is that each linearizable read is a replicated write.

`GLIBC_TUNABLES=glibc.pthread.rseq=0`, which enables the allocator's per-CPU caches, makes 8.3.7 refuse to start on kernels from 6.19. The election
timeout, heartbeat interval and chaining were chosen by reasoning, and not compared with the defaults.

Matching `"newState":"PRIMARY"` counted 20 leader changes per group: the other members log those words too.

## Baseline

18 groups on 28 AMD EPYC VMs with 4 vCPUs, and 120 clients on 15 more, in the order of the table. Each roll took 120 s of a 138 s measurement, under
`key-value` with Zipf keys. Traffic crossed tunnels in user space, with a round trip of 2 ms or more; they use the VMs' CPUs. Steal was 1 to 3% on the median server, and 8 to 27%
on the worst. c4fbff9 is release 0.1.0.

| Run | Write p50, p99 | Worst group's p99 | Read p99 | Stall | Slowest write at a leader change: median, worst | Elsewhere: median | Changes per group | Most leaders on a machine | Probe p99: median, worst machine | Failed | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 01-c4fbff9 | 7.8; 31 | 57 | 26 | 117 | 118; 410 | 20 | 2.2 | 2 | 15; 25 | 0 | 0 |
| 02-etcd | 14; 44 | 52 | 55 | 70 | 230; 856 | 49 | 2.3 | 2 | 21; 34 | 0 | 0 |
| 03-mongodb (invalid) | 51; Infinity | Infinity | Infinity | 1,762 | 5,700; Infinity | 200 | 2 | 2 | 20; 40 | 45723 | 0 |
| 04-c4fbff9 | 7.3; 22 | 28 | 19 | 89 | 95; 421 | 17 | 1.6 | 2 | 13; 22 | 0 | 0 |
| 05-etcd | 12; 37 | 41 | 45 | 66 | 224; 407 | 47 | 2.2 | 2 | 19; 27 | 0 | 0 |
| 06-mongodb | 46; 10,748 | Infinity | 10,748 | 1,132 | 4,254; Infinity | 183 | 1.9 | 1 | 18; 22 | 13695 | 0 |
| 07-c4fbff9 | 7.5; 22 | 34 | 18 | 138 | 102; 379 | 17 | 1.8 | 2 | 15; 28 | 0 | 0 |
| 08-etcd | 13; 40 | 56 | 51 | 70 | 229; 256 | 41 | 2.2 | 2 | 20; 36 | 0 | 0 |
| 09-mongodb+half | 21; 754 | 2,966 | 635 | 516 | 463; 3,707 | 66 | 2.1 | 1 | 19; 102 | 0 | 0 |

Times are in ms. The histories had 20 million operations. Run 3 lacks one of 15 generators, which had found no violation but was ended while it wrote its file:
an overloaded system needs more than 15 s to drain and read back, so the default is now 30 s. Run 6 repeated the restart times of run 3.

| Each run of c4fbff9 | 1 | 4 | 7 |
| --- | --- | --- | --- |
| Worst group's write p99, as a multiple of etcd's in the next run | 1.1 | 0.7 | 0.6 |
| Handovers after SIGTERM | 23 | 18 | 19 |
| Their slowest write: median; worst | 144; 410 | 125; 421 | 123; 379 |
| Other leader changes during the measurement | 17 | 9 | 14 |
| Their slowest write: median; worst | 107; 365 | 67; 137 | 77; 285 |

| Mean per replica in the last 10 s, at the full load | c4fbff9 | etcd 3.5.16 | MongoDB 8.3.7 |
| --- | --- | --- | --- |
| Cores | 0.20 | 0.34 | 0.57 |
| Memory, MiB | 87 | 133 | 318 |
| Sockets | 62 | 150 | 750 |

- **etcd is the peer to beat.** Its groups stall for less time than ours, and its slowest write at a change is mostly the client's timeout.
- **MongoDB does not carry this load on these machines,** so its figures measure a backlog and not its handovers. Even at half the load, a window without a leader change
  had a write of 7 s. A deployment would give it larger machines, or use majority reads, which are not linearizable.
- **The machines' own p99 is 13 to 15 ms** beside RejoinDB, and a window without a leader change has a slowest write of 17 to 20 ms. No handover can score below that.
- One clock drifted by 6.5 ms per run, to 95 ms. Offsets are measured once per run, so a stall can be wrong by about 5 ms.

## With the standby, forwarding and health checks

Other VMs of the same kind and number, with the same schedule. etcd did not run on them.

| Run | Write p50, p99 | Worst group's p99 | Read p99 | Stall | Slowest write at a leader change: median, worst | Elsewhere: median | Changes per group | Most leaders on a machine | Probe p99: median, worst machine | Failed | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 01-ba8292e (invalid) | 8.8; 26 | 45 | 25 | 85 | 57; 386 | 21 | 1.3 | 2 | 17; 30 | 0 | 0 |
| 02-ba8292e+steady | 6.4; 16 | 23 | 15 | 64 | 73; 125 | 17 | 0.11 | 1 | 12; 28 | 0 | 0 |
| 03-bbaa5cf | 7.4; 24 | 35 | 23 | 106 | 47; 139 | 18 | 1.2 | 2 | 15; 31 | 0 | 0 |
| 04-bbaa5cf+kill | 7; 21 | 33 | 20 | 180 | 100; 183 | 17 | 1.3 | 1 | 14; 21 | 0 | 0 |
| 05-c4fbff9 | 7.3; 32 | 49 | 27 | 103 | 131; 608 | 22 | 2.6 | 2 | 15; 20 | 0 | 0 |
| 06-bbaa5cf+steady | 5.8; 14 | 18 | 14 | 95 | -; - | 16 | 0.06 | 1 | 12; 17 | 0 | 0 |
| 07-c4fbff9+kill | 7; 30 | 46 | 25 | 284 | 151; 698 | 23 | 3.2 | 2 | 13; 20 | 0 | 0 |
| 08-bbaa5cf | 7.1; 23 | 29 | 22 | 118 | 45; 158 | 22 | 1.3 | 1 | 15; 27 | 0 | 0 |

In run 1, two generators waited for requests that the Java client never completed. That did not recur after e410bf8, which stops it from using closed standby connections.

| | c4fbff9 | bbaa5cf | Target |
| --- | --- | --- | --- |
| Slowest write at a handover after SIGTERM: median; worst | 163; 319 | 46; 139, and 46; 158 | 25; 100 |
| The same after SIGKILL | 177; 698 | 100; 183 | A median of 80 |
| Worst group's write p99 in a roll, as a multiple of the steady run's | Not run | 1.9 and 1.6 | 1.15 |
| Leader changes per group in a roll | 2.6 and 3.2 | 1.2 to 1.3 | 1.4 |
| Cores, MiB and sockets per replica, just after a roll | 0.20, 88, 62 | 0.21, 101, 112 | |

- The five slowest handovers of run 3 went to machines whose probe had a p99 of 19 to 31 ms, against 15 ms on the median one. The slowest two also came within 3 s of a neighbor's start.
- After a SIGKILL, the election started 49 ms later in the median, and had a winner at 62 ms. The first part was not traced.
- In each roll by SIGTERM, two or three leaders were replaced as degraded, with round trips of 4 to 7 ms. The two steady runs had one such change between them.
- Balancing is suspended for 60 s after a roll, which is longer than a run watches. Run 8 watched for 95 s, with `--read-back 80`: one more move left at most one leader on each machine.

The one leader change of run 6 was the instrument's: a machine whose clock was ahead ended its processes before another had read its logs. The clean-up now waits 1 s.

## Against etcd, with a standby that avoids slow machines

A third set of VMs. Since bbaa5cf, the standby also warms up its core, and a new leader is not replaced as degraded in its first 10 s. Those changes were not measured separately.

| Run | Write p50, p99 | Worst group's p99 | Read p99 | Stall | Slowest write at a leader change: median, worst | Elsewhere: median | Changes per group | Most leaders on a machine | Probe p99: median, worst machine | Failed | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 01-981d303 | 8.3; 24 | 33 | 23 | 80 | 45; 211 | 22 | 1.1 | 2 | 25; 555 | 0 | 0 |
| 02-etcd | 13; 220 | 281 | 224 | 210 | 229; 662 | 51 | 2 | 2 | 38; 9,908 | 0 | 0 |
| 03-981d303 | 8.4; 24 | 37 | 24 | 89 | 42; 223 | 21 | 1.2 | 2 | 17; 31 | 0 | 0 |
| 04-etcd | 13; 45 | 68 | 57 | 99 | 228; 516 | 44 | 2.2 | 2 | 19; 49 | 0 | 0 |
| 05-981d303 | 7.5; 20 | 28 | 20 | 77 | 48; 148 | 17 | 1.2 | 2 | 15; 36 | 0 | 0 |
| 06-etcd | 14; 104 | 170 | 138 | 140 | 233; 417 | 58 | 2.3 | 2 | 27; 501 | 0 | 0 |

- The worst server lost 51, 40 and 36% of its CPU time to steal in runs 1, 2 and 6, and under 20% in the others. Only runs 3 and 4 are a pair without that: 0.54 of etcd's worst p99.
- In runs 1 and 2 it was the same server. Its four groups had a p99 of 23 to 29 ms in RejoinDB, and 240 to 281 ms in etcd, whose clients use every member.
- One of the 63 leader changes had no restart as its cause, against 5 of 45 with bbaa5cf. The median handover did not change, and the worst was no better.

## Later runs

[roll-tail.md](roll-tail.md) continues with a fourth set of VMs, the variants and the faults.
