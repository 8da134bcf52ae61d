# What the load generator measures

## Problem

The main number is the worst group's write p99 during churn, with the longest write stall. Both are
easy to report too low, and the comparison with other systems is only as fair as their drivers.

## Decisions

**Open loop, from the intended send time.** A closed loop sends one slow request during a pause and
hides the rest. `CheckedLoadTest` pauses a model server for a second and requires the median to move.
The generator's own lateness is inside every latency, so it is reported: at 775 requests/s its p50 was
0.14 to 0.17 ms, and its p99 between 0.5 and 5 ms depending on what else the machine ran. The sender
parks rather than spins, because a spinning thread would take a core from the cluster on a small
machine.

**A stall is not the gap between acknowledgements.** At 150 writes/s with Poisson arrivals, the longest
idle gap in 30 s is about ln(4,500)/150 = 56 ms, above the 50 ms target before any fault. The stall
therefore runs only while a write is due. The slowest write is no substitute either: failures would
cap it at the timeout.

**Throughput by answer time, latency by send time.** Counting answers in the phase that sent them
would credit an overloaded server with a backlog that it clears afterwards.

**Zipf exponent 0.8, not YCSB's 0.99.** Keys are ranked across the whole cluster. With 400 groups of
1,000 partitions, 0.99 gives the hottest order about 7% of all traffic, which is 28 groups' worth; 0.8
gives it 1.6%. These are computed, not measured. One group at 20 times its share is a scenario of its
own.

**One generator for all systems.** etcd and SOFAJRaft plug in behind `CommandSender` and
`BenchCluster`. They have no idempotency tokens, which left three ways to retry an unknown outcome:

| Option | Consequence |
| --- | --- |
| Resend the same write | It can apply twice, so the checker would fail runs in which the server did nothing wrong. |
| Wrap each write in a transaction on a token key | Doubles their writes. |
| Leave the attempt in the history as unknown, and write a new value | Chosen: plain puts, and the history stays checkable. |

Only the last was built.

## The generator's own cost

A closed loop sends each request from the client thread that received the previous answer, so the
generator has no queue or thread of its own. Against an in-process map, one thread still reached only
about 0.5 million checked 1 KiB reads per second. A JFR profile blamed `ThreadLocalRandom.current()` and
the model's queue, which was misleading: changing only the collector's options changed the result.

Millions of reads per second on one thread, each run listed. The 32-core VM had a load average of 24 to 63
from other work, so only the order is meaningful.

| JVM options | Runs | Pauses |
| --- | --- | --- |
| ZGC, 32 GiB maximum heap | 0.56, 0.75, 0.56 | |
| G1 | 1.61, 1.16, 1.62 | 21 to 33 ms |
| G1, huge pages, 5 ms pause target | 0.49, 0.87 | up to 402 ms |
| ZGC, 1 GiB soft limit, pre-touched | 0.99, 1.48, 2.02 | |
| ZGC, 1 GiB soft limit set at run time, alternating with no limit | 1.24, 0.76, 1.04 against 0.51, 0.72, 0.64 | |

The likely cause is page faults: ZGC fills a large heap before it collects. G1's pauses would appear as
the cluster's latency. Pre-touching would cost every `demo` and `check` a gigabyte, and a soft limit on
the command line would also bind the checker. `bench` therefore sets the limit while load runs.
