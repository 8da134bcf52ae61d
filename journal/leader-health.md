# Slow and silent leaders

## Problem

A leader with 500 ms syncs or 25 ms of delay kept leading, and a paused one cost 350 ms. The only remedy,
[CPU steal](contended-machines.md), saw neither, while a steady site of 18 groups moved three or four leaders a minute.

## Applying before the sync

| Option | Verdict |
| --- | --- |
| Block the store's flush until the log has the entries | RocksDB flushes by itself, and a listener cannot fail a flush. Closing with a hung disk would deadlock. |
| Answer reads from unapplied effects | They would pile up for as long as the disk is slow. |
| **Restart the log at the store's position on opening** | Chosen. Only on the volume of that term's leader, so a follower's lost segment still counts as corruption. |

The simulator's fault bound would have counted a wrongly discarded volume as damage, and passed. `CrashesCorruptNothing` closes
that gap. In 442 of 30,000 seeds a store was flushed ahead of its log.

## One estimate

The earlier objection to latencies was that every leader looks worse than its followers. So every member takes the same measurements,
and the hot case is recognized by its result: the successor is as slow.

- A mean would keep one pause visible for a whole window. The median of five samples does not.
- Round trips hardly show 5% loss, since a busy connection repairs it in milliseconds while clients wait 200. TCP's counters show it.
  Duplicates are subtracted, or tail loss probes behind delayed acknowledgements would count.
- Raising the latency threshold after every needless change was rejected: 3 s of slow syncs would hide a slow link for an hour.
  A brief fault raises the required duration instead.
- Links between followers are too idle to show loss, and a CPU quota may not bind a follower. A leader that was replaced is therefore
  avoided for an hour.

The weights and thresholds were chosen by argument and not tuned. Real processes on loopback of a busy 32-vCPU VM, at 150 writes/s
and 625 reads/s, one run each:

| Fault at the leader | New leader after |
| --- | --- |
| A socket filter drops 5% of its incoming packets | 3.2 s |
| Stopped for 90 of every 100 ms | 3.4 s |
| Stopped | 128 ms |

The cost, in an idle group 35 to 50 s after its start and one run: a follower used 31 to 40 ms of CPU time a second against 21 to 23
in release 0.1.0, and the leader 64 against 43. That includes every other change since the release.

## The shorter timeout

Pauses of 100 ms are common on the target machines, which leaves 50 ms for detection and election. Only the standby has the shorter
timeout, so only it needs more heartbeats. Appends shrank from 128 to 64 KiB, which a link of 1 MiB/s carries within it.

The first version failed `WAKE_THREE_ZOMBIES` with a stale read. Followers that had dropped the leader after 120 ms joined a recovery
by clones, and a pause that short starts no stall barrier. The shorter timeout now permits only an election.

A pause of 120 to 300 ms used to be tolerated, and now costs one election, after which the timeout is raised for an hour.

## Fewer pings

A ping every 75 ms raised the CPU time of an idle follower's start from 1.5 to 2.2 s.

| Option | Verdict |
| --- | --- |
| Timestamps on the announcements | No extra message, but one round in 900 ms leaves no slack within 5 s. Not built. |
| Frequent pings only to the leader | Its median would move first when all become slow. Not built. |
| **Every 300 ms, and every 75 ms after an outlier** | Chosen |

| Simulated fault at the leader; seconds to a new one, 12 seeds | Before | Sparse | And the standby pings the leader at every probe |
| --- | --- | --- | --- |
| Delay, loss, slow syncs or a CPU quota | 2.8 to 3.3 | 2.6 to 3.3 (9 seeds) | 2.6 to 3.4 |
| A quota that the leader's clock hides | 3.6 to 6.6 | 3.8 to 10.0 (9 seeds) | 3.6 to 5.8 |

In the slow runs, three quick round trips in five had reset the standby's delay. A recovery of under 0.9 s now only pauses it: 3.6 to 5.0 s in 30 seeds.

`benchmarks/group-cost.py`, three builds side by side on a busy 32-vCPU VM. "After" also has 20 minutes of unrelated commits.

| CPU seconds in a follower's first 20 s | 0.1.0 | Before | After |
| --- | --- | --- | --- |
| Idle, four starts | 3.10 to 3.24 | 2.22 to 2.34 | 2.01 to 2.14 |
| Of that, the core thread | 0.48 | 0.88 | 0.72 |
| Loaded, the first member to restart, once | 9.3 | 11.7 | 12.6 |
| Loaded, the second, once | 8.6 | 6.8 | 6.9 |

We expected three quarters of the core thread's increase back, and got two fifths. The rest was not profiled. A busy machine has many outliers,
and `LossMeter` links a downcall of its own. A loaded group's steady use hardly changed (1.56 and 1.54 cores).

The guess that every restarted member becomes the standby was wrong: the first does, and stays it. Only if the previous start
was hardly longer ago than the restarts are apart does each of them count as a new roll.

## On separate machines

A roll and a steady run of 18 groups replaced four leaders as degraded, for round trips of 4 to 7 ms. That looked like flapping, but three had
left machines with a probe p99 of 27 to 30 ms, about twice the median. The margin therefore stayed.

| Observed | Change |
| --- | --- |
| The fourth had led for 3.5 s, on an ordinary machine. Its group was the second worst. | Twice the threshold in a leader's first 10 s |
| In another roll, the five slowest handovers went to the noisiest machines. | The standby avoids members that are often slower than the others. |
| On one machine, a hot leader was replaced because it waited 4 ms for a CPU. | That wait counts once, since the round trip includes it too. |

The thresholds for slow members come from the probe's ratios, not from recorded estimates. None of the three was measured by itself. Balancing
still moves to a slow member, since a second leader on a machine cost about as much. The 120 ms timeout caused no election in two steady runs, and stayed.

## Found in review

Only an append marked the volume's format. A leader that applied the activating entry first, flushed and crashed left a volume that 0.1.0 would not
refuse by its identity. Applying now marks it too.
