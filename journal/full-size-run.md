# 2,000 replicas on separate machines

## Problem

Nothing larger than 20 groups had run. The guess was that gossip, `init` and `status` would break first. They did not:
`init` of 400 groups finished within half a minute of the first start, and `status` took 3 to 14 s under load. What broke
was everything that reacts to slowness by doing more work. Each figure below is one run.

## The scripts

The fake scheduler owns its processes and takes its whole plan at the start, and it would have been one more JVM on
each two-core machine. `benchmarks/site` uses only signals and the HTTP probes, so each event is one command and the
processes outlive it. Generators have their own keys and check themselves; merging 1.4 GB of histories would have
given a stronger check across clients, and was not done.

## Elections after a cold restart

Rehearsal: 40 groups on 60 two-core machines, full load per group. Recovery took one term, and then 36 of 40 groups used
two to seven. Clients sent 10 s of backlog to cold JVMs, core threads stalled for 0.3 to 1 s, and each election handed
the backlog to another cold JVM. The compilers had half of all CPU time, and a core thread waited five times as long as it ran.

| Option | Result |
| --- | --- |
| C1 only | 2.75 terms per group |
| C2 at idle priority | No visible gain |
| A timeout four times as long for 30 s after a recovery or a near miss (chosen) | With 21 groups: 18 used one term, 3 used two. That build also had the next section's changes, and a quicker move of a backlog off the core's loop. |

The price is a slower failover from a silent leader during those 30 s: up to 1.2 s instead of 0.3.

## Starved machines

All 2,008 processes on 21 eight-core machines, with default settings and no load. A start cost 6.5 CPU seconds when idle
and 12 there, because rounds timed out and were repeated.

| Option | Result |
| --- | --- |
| Before | `init` took 200 s, with about 5,000 leaders elected |
| A tenfold election timeout after three stalls, and pauses in the warm-up after slow rounds | `init` had not finished after 170 s. Dropped without a commit. |
| That, and both compilers at nice 19 | Worse: core threads stayed interpreted and used twice the CPU. 199 of 400 groups served 95 s after a power loss. |
| All the core's timers at a quarter of their speed after three stalls; no warm-up or balancing meanwhile (chosen) | `init` took 77 s. After a power loss, 398 recoveries were done in about 70 s, with 1,146 attempts. That run's history was not checked. |

The wrong guess was that the election timeout alone mattered. Recovery rounds, probes and announcements each have a timer, and
slowing the clock changes all of them in one place.

## One slow client

With 400 groups, one generator at only 4,000 requests/s had a median of 330 ms while the servers were 27% busy. Every
group that was silent for 100 ms got five new connections, and after 200 ms four slot maps of 150 KB were fetched, all through
one tunnel. Needless probes now lengthen the delay for all groups, and slot maps are reloaded less often. The storm was
not reproduced afterwards, so the gain is not measured.

## The first run

Commit 15366d4 ran on 585 VMs with 2 vCPUs and 15 with 4, with 600 MiB in 397 groups, 7.5 GB in two and 20 GB in one: 3.0 to 3.3 TB.
A round trip took 2.0 ms and a sync 0.6 ms; the floor's p99 was 19 ms idle and 26 ms under load. The processes used 380 cores, and 757
with the tunnels. Starting 643 machines took 6.5 of the 35 minutes that the budget allowed.

| Event | Measured |
| --- | --- |
| Steady | Write p99 1.2 s with 40 generators, and 281 ms with 140 |
| Twice the load, 40 generators | p50 506 ms; 7% failed |
| Rolling restart | 2,002 of 2,008 processes in 276 s; worst group's p99 6.7 s; longest stall 11.6 s; 641 requests failed |
| Power loss | Groups recovered in 15 s, and clients in 34 s; 24 groups used three or four terms; 18 machines had three or four leaders |
| Ordered start, with a second power loss after 26 recoveries | 399 groups within 31 s; group 0 was down for 285 s |
| A zone cut off, twice | Longest stall 7 and 14 s; group 0 stopped |
| Two replicas copy 20 GB | Write p99 178 ms; they never finished |

The only violations in 276 million operations were 3,188 `unreadable_key`, in a read-back while group 0 was down. Those keys were not read
again, and group 0's bulk data only by half.

- **Too few generators.** At a tenth of the size four had been enough, so the run had forty. But each now talked to 600
  machines with no batching, and also asked for up to 3,200 watermarks a second. All groups had the same median, 47 ms, which
  pointed at the clients. With 140 generators, one I/O thread each and fewer watermark requests it was 18 ms. The three
  changes went in together. The rolling restart and the power losses were not repeated after them.
- **Group 0 was down for 285 s.** The bulk load had left two voters behind by about half the data. In the ordered start the fifth member came
  late, so the recovery used the witness instead, and its membership could commit only after a snapshot of 19 GB. The fifth member
  had a current log all that time. [consensus-core.md](consensus-core.md) has the fix.
- **Those two voters never caught up.** A volume needs room for the old store and the image, and these had 24 GB. They
  started again at least every few minutes, from another source. The planned catch-up of an empty member could not run, because the group had
  no spare voter. A leader that slowed its writes before a voter falls behind the log would have avoided both.
- **The saturating bulk load caused about 1,000 elections.** They were not examined.
- **Witnesses were placed like one replica,** but one used 0.3 cores and more for its traffic. They now count as four.
- **Commands reached the machines 40 s late** once, after the time at which the late addresses were due.

## The second run

[docs/scale.md](figures-many-machines.md) has the figures. In between came [cheaper handovers](site-handovers.md),
[leaders that avoid steal](contended-machines.md), a [bound on follower lag](follower-lag.md), [catch-up on small disks](small-disks.md)
and a [new balancer](leader-balancing.md). The machines also had a third core, so the two runs do not separate the code's gain from the machines'.

| Shape within 2,048 vCPUs | Verdict |
| --- | --- |
| 200 servers with 8 vCPUs | A rehearsal had a write p99 of 28 ms. But a machine's tunnel is one thread, which was 57% busy with three generators, and there would be room for only 56. |
| 600 with 3, and generators with 2 | A generator would have been about 70% busy, and its steal would have counted as latency. Not run. |
| **560 with 3, and 121 generators with 3** | Chosen. One generator's network did not come up. |

- **Steal moved about 1.5 leaders a second,** also in the steady state. That kept all but one leader off machines with more than 15% steal. But the 33
  groups that moved in those 30 s had a median p99 of 71 ms and up to 459 ms, against 35 and up to 121 ms for the others. A longer
  observation before a move might be the better trade; it was not tried.
- **The zone failure is a pause** at a given time, because a partition took seconds to reach all machines.
- **A power loss took 12 to 19 s to reach all machines,** so the one that was meant to interrupt the ordered start came too late.

## Left to try

- More cores on each machine, or a network that costs none, which would separate RejoinDB's tail from the machines'.
- Less CPU per start and per new leader: ahead-of-time compiled code would remove most of it.

## Cores in the second run

| | Full load | For each group | Twice the load |
| --- | --- | --- | --- |
| Replicas and witnesses | 422 | 1.06 | 477 |
| With the tunnels and the kernel, of 1,685 | 853 | 2.1 | 956 |

That was within two minutes of the rolling restart, and so includes compilation. **1,685 vCPUs carry twice the peak, and
restarts at the peak, without a failed request; 1,230 did not, with an earlier build.** No size that was tried met the latency targets
at the full load.

The second of two power losses came during recovery in the first run and in a rehearsal with 18 groups, and no write was lost.
