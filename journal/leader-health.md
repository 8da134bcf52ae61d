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
