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
