# Figures of builds up to 4e782122, on many machines

The figures of many groups on separate machines. [performance.md](figures-one-machine.md) has those of one group.

## Rolling restarts beside etcd and MongoDB

[A slice of the site](../docs/benchmarking.md#a-slice-of-the-site): 18 groups on 28 AMD EPYC VMs with 4 vCPUs, and 120 clients on 15 more, over tunnels in user space
with a round trip of 2 ms or more. Every member gets SIGTERM within 120 s. The first four rows alternated; each cell has all runs in order, and times are in ms.
No request failed, and no history had a violation.

| System | Worst group's write p99 | Longest stall | Slowest write when a leader is stopped: median | Worst | Leader changes per group | The worst machine's bare p99 | Cores, MiB and sockets per replica |
| --- | --- | --- | --- | --- | --- | --- | --- |
| RejoinDB 0.1.0 | 77, 57, 92 | 78, 104, 178 | 201, 116, 214 | 513, 803, 548 | 2.6, 2.1, 2.2 | 29, 22, 47 | 0.21, 87, 62 |
| etcd 3.5.16 | 65, 54, 389 | 99, 214, 1,073 | 232, 232, 230 | 449, 730, 660 | 2.3, 2.7, 2.4 | 52, 32, 1,061 | 0.33, 132, 150 |
| RejoinDB, just before 065dd5f | 42, 39, 62 | 95, 95, 119 | 43, 45, 56 | 115, 148, 125 | 1.2, 1.3, 1.3 | 131, 23, 192 | 0.20, 93, 112 |
| The same, steady | 19, 25, 26 | 48, 61, 43 | | | 0, 0.06, 0 | 25, 28, 51 | 0.15, 96, 112 |
| The same, SIGKILL | 32 | 169 | 110 | 173 | 1.2 | 35 | |
| RejoinDB 685c7ad, with a lower health threshold than today's | 41 | 98 | 54 | 148 | 1.4 | 36 | 0.21, 97, 112 |

| Target | Measured | Limited by |
| --- | --- | --- |
| 0.4 of etcd's worst p99 | **Missed:** 0.64 and 0.73. A VM stalled in etcd's third run. | New leaders on slow machines |
| 1.15 times the steady p99 | **Missed:** 1.6 to 2.4 | A new leader needs 1.7 times the CPU time until it has compiled |
| Slowest write: a median of 25, and 100 at worst | **Missed** | Without a leader change, that median is 17 to 24 |
| A median of 80 after SIGKILL | **Missed** | The kernel frees the process's memory before it closes its sockets |
| 1.4 leader changes | Met | |
| 1.5 CPU seconds for an idle follower's start | **Missed:** 2.5 at 685c7ad and 3.3 in 0.1.0, in the median of 28 of these VMs | The interpreter and C1 |
| One group on one 32-vCPU VM: a roll's write p99 below etcd's | **Not shown:** 8.6 and 13 at 685c7ad, against 9.3 and 5.3. A third pair ran on a contended host: etcd had 56, and RejoinDB's run was ended after 35 s. | Starting JVMs beside the leader |

These ran once each on 4 groups and 7 such VMs, with the build just before 065dd5f, also without a failed request or a violation:

| Roll | Worst group's write p99 | Slowest write when a leader is stopped: median | Worst |
| --- | --- | --- | --- |
| `orders`, TLS and a random order together | 41 | 69 | 88 |
| 7.5 GiB in one group, which fit in the page cache | 37 | 42 | 80 |
| Lettuce | 30 | 234 | 269 |
| Jedis | 21 | 124 | 193 |
| MongoDB 8.3.7 at half the load; the full load [overloads it](slice.md) | 293 | 372 | 691 |

### Slow and silent machines

On those 7 VMs, each fault hit one machine for 8 to 15 s, once unless a cell has several figures. The first five rows are the write p99 from 5 s into
the fault, and the last two the slowest write. ∞ means failed requests.

| Fault | At the leader | At a follower | At the witness | etcd's leader | etcd's follower | MongoDB's primary, half the load |
| --- | --- | --- | --- | --- | --- | --- |
| None | 15 to 23 | | | 54 | 56 | 26 |
| 25 ms of delay | 23 | 20 to 29 | 14 to 19 | 98 | 76 | 85 |
| 5% loss | 27 | 24 | 13 to 20 | 310 | 154 | 267 |
| A throttled disk; RejoinDB's syncs took 156 ms | 24 | 25 to 34 | 10 to 19 | ∞ | 806 | 56 |
| A tenth of a core | 15 | 17 to 24 | 12 to 20 | ∞ | 279 | ∞ |
| Paused | 163 to 233 | 14 to 31 | 15 to 33 | 1,925 | 848 to 1,067 | ∞ |
| Cut off | 264 to 594 | 38 to 58 | 23 to 26 | 1,292 to 1,486 | | ∞ |

- A slow leader was replaced after 1.7 to 4.4 s, and its group's p99 was then 0.9 to 1.5 times its steady one. A slow follower raised it up to 1.7 times.
- **A silent leader misses the target of 150 ms.** The election ends after 130 to 140 ms, and the successor is not compiled yet. Clocks that differ by over 50 ms
  [add up to 300 ms](../docs/clocks.md): they did during the cut-offs, and in a pause that cost 527 ms.
- The steady runs had one leader change in 2.1 group-hours, against a target of one an hour. There was none in a minute with 25 ms of delay on every server,
  or in 160 s with 20 times the load on one group. The latter and the pauses of 163 to 233 ms are from 8b2aac9, and the rest from 065dd5f or shortly before.

[The journal](roll-tail.md) has the causes of the slowest writes, and what was tried.

## 400 groups

2,000 replicas and 8 witnesses ran on 560 machines at 60,000 writes/s and 250,000 reads/s. Each event ran once.
**No answer was wrong and no write was lost. Most latency targets were missed.**
This was **measured only on 0.1.0** (commit 49016b8), before the standby, health checks and today's request path.

| Part | What was used |
| --- | --- |
| Servers | AMD EPYC VMs in three zones, with default settings. 555 had 3 vCPUs and 3 or 4 replicas (or one witness), assigned by `rejoindb placement`. Group 0 had five of its own, with 4 vCPUs. A limit of 2,048 vCPUs left no room for 600. |
| Load | The `orders` workload through the Java client, from 120 VMs with 3 vCPUs. Each has 12,000 Zipf-distributed partitions of its own, over all groups. |
| Data | Values of 32 KiB: 20 GB in group 0, and 600 MiB in each other group. With the logs, 3.1 TB on disk. |
| Round trip, sync | 3.2 and 0.9 ms on the median machine, under load. The p99 of two round trips and a sync was 19 ms, which raises the write targets of 10 and 25 ms to 28 ms. |
| CPU steal | 4% on the median machine, and 17 to 47% on the worst tenth |
| Network | Tunnels in user space, which used as much CPU as the replicas. Each generator connected to every machine every 15 s, because idle tunnels close. |

Power loss drops unsynced writes, except those with `O_DIRECT`. Group 0 got SIGKILL instead. Its 20 GB were still
being loaded during the first four events.

| Event | Target | Measured | Result |
| --- | --- | --- | --- |
| Steady, 30 s | p99 ≤ 28 ms | Write and read p50 13 and 11 ms; p99 50 and 49 ms; no failed request | **Missed** |
| Twice the load, 20 s | p99 ≤ 28 ms | p50 20 and 19 ms; p99 124 and 125 ms; no failed request | **Missed** |
| [Rolling restart](plots/site-rolling-restart.svg): 207 killed, 26 emptied, 14 rolled back | ≤ 5 minutes; no failed request | All 2,008 in 254 s; none of 88 million failed | Met |
| | Worst group's write p99 ≤ 28 ms | 573 ms in group 0, 440 ms in the next, 48 ms in the median group; longest stall 3.8 s | **Missed** |
| [A zone's processes are paused](plots/site-zone.svg) for 12 s | Every group writes again within 2 s | 398 groups; the others took 2.3 and 2.5 s; no failed request | **Missed** narrowly |
| [Power loss](plots/site-power-loss.svg): 6 machines stay down, 11 volumes emptied, 9 rolled back, all ports change and are published 10 s late | Every group serves within 30 s | All had recovered 15 s after the first start, and every generator wrote to every group again after 23 s | Met |
| | ≤ 2 terms | One in every group. Balancing then added one in 80 groups and two in 9. | Met, apart from balancing |
| | Leaders balanced | At most two on a machine after 60 s | Met |
| Two more power losses, 25 s apart; members start in order behind the start-up probe | No deadlock | All groups had recovered after 12 and 13 s | Met |
| A replica copies 20.2 GB to an empty volume, in 115 s | Its group's write p99 ≤ 28 ms, and never above 50 ms | 43 ms in the first 75 s, when the median group had 36 ms. The site's load then ended; one generator on that group saw 24 ms over the remaining 40 s and 110 s more. | 50 ms met, **28 ms missed** |

- **Checks.** The histories had 261 million operations and no violation. The 7.7 million bulk values of 399 groups were
  read back after all events, and group 0's 611,200 during and after the last ones.
- **The second of the two power losses** took effect just after the recoveries had ended, not during them.
- **In the steady state** the machines are the likely bottleneck; it was not traced there. A request crosses the tunnels four times, and they compete
  with the replicas for three vCPUs.
- **In restarts it is the new leader's CPU.** It accepts 240 connections with cold code, often beside a starting JVM.
  The median group's longest stall was 0.6 s. [The journal](site-handovers.md) has the profiles.
- **Do not bulk-load every group at the peak.** While all 400 did, the median write took 360 ms, 0.1% of the requests
  failed, and there were about 240 elections.
- **Cores.** Replicas and witnesses took 422 vCPUs, or 1.06 for each group, and 853 of the 1,685 with the tunnels and the kernel. At twice the load, that was 477 and 956.
  These figures include compilation. No site size that was [tried](full-size-run.md) met the latency targets.

## Moving slots

A scaled-down cluster ([script](../docs/benchmarking.md#growth)): three groups of five without witnesses on five 4-core AMD EPYC VMs, as many added, and two generators.
The VMs are noisy, and a write takes 6 ms at the median. 512 MiB moved three times at the site's peak load per group, which a leader's link to four
followers limits to 34 MiB/s. **Valkey is not durable here:** it writes nothing to disk, and replicates asynchronously. No request failed.

| | Target | RejoinDB; **misses** | Valkey 9.1, with Lettuce |
| --- | --- | --- | --- |
| Slowest request of the range within 1 s of the switch, ms | 50 | **53**, 44, 25 | 870, 762, 668 |
| Source's write p99, in multiples of the steady one | 2 | 1.3, 1.1, 1.4 | 0.9, 1.0, 1.1 |
| Target's | 2 | 2.0, **2.4, 2.2** | 1.2, 0.8, 2.0 |
| Copy, MiB/s | 24 | 25, 31, **18** (with a leader change) | 19, 32, 79 |

**Growth misses its targets** of 1.8 times the throughput and no failed request. Here (9fa7118) each replica of three groups of three has a 1-core VM.
A closed loop of 50% writes of 100 B saturates the leaders, and not the generators. No check found a violation.

| Change | Thousands of requests/s, before → after | Factor | Refused as overload |
| --- | --- | --- | --- |
| Doubling, during rolling restarts | 40 → 40, 38 → 47, 32 → 47 | 1.0, 1.2, 1.5 | 639, 59, 53 |
| Doubling, without them | 53 → 68 | 1.3 | 0 |
| `rebalance` of one group's load over three | 54 → 65, 54 → 56, 44 → 59 | 1.2, 1.0, 1.3 | 0 |

The first two rebalances ended 9 s into the second figure's 40 s. The VMs' network and host take over half of a leader's core.
[The journal](growth.md#with-saturated-leaders) has all runs, and one in which **a move into an overloaded group did not finish** until the load ended.

## Growth with the number of groups

**Measured only on 0.1.0.**

From 21 to 400 groups on 2-vCPU VMs, at 150 writes/s and 625 reads/s each, a replica kept its 0.20 cores, 14 sockets and about 280 bytes/s of gossip.
Its memory went from 113 to 122 MiB. Each change of leader reaches every replica: at 1.5 changes a second in the site, gossip was 2,100 bytes/s.

On one machine, with 2 writes/s and 8 reads/s per group and settled leaders, usage is flat too.
[The simulator](../docs/simulation.md#gossip-in-a-whole-site) goes on to 4,000 groups.

![Usage of one replica at 10, 50 and 200 groups on one machine](plots/site-usage.svg)

```sh
for n in 10 50 200; do benchmarks/dense-site.sh site-$n $n; done
python3 benchmarks/site/plot_usage.py site-*/[0-9]*.json > site-usage.svg
```

The script uses 12 loopback addresses as machines, and the *dense profile*: the serial collector, C1 only, a heap of
128 MiB, the smallest caches, no leader warm-up, and five times the heartbeat interval and election timeout. It then kills
every process under load, and starts them all again. One run of each size, on an idle AMD EPYC VM with 32 vCPUs, 125 GB and one disk:

| Groups (processes) | 10 (51) | 50 (251) | 200 (1,004) |
| --- | --- | --- | --- |
| Write and read p99, ms | 7.1, 4.2 | 9.1, 4.6 | 35, 25 |
| Restart until the median and the last group write again, s | 2.1, 2.2 | 8.9, 9.7 | 39, 48 |
| Groups that used one, two and three terms | 8, 2, 0 | 48, 2, 0 | 167, 29, 4 |
| Violations | 0 | 0 | 0 |

**400 groups do not fit on that machine: threads run out first.** A group needs up to 130, and `kernel.pid_max` was
32,768. By extrapolation, 400 groups need 52,000 threads, 105 GiB and all 32 vCPUs. The script refuses a size that exceeds the
threads or the memory.
