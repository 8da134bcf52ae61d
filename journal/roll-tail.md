# The slowest 1% of a roll's writes

## Problem

With a warm standby, the worst group's write p99 in a roll was still 1.6 to 1.9 times the steady one. Nobody knew which writes those were.

`merge --timeline` now lists every write. A throwaway script classified each by the elections and restarts around it, and another sampled
every thread's run and wait times four times a second. The *slice* has 18 groups on 28 four-core VMs, and the *small slice* 4 groups on 7. Times are in ms.

**The hosts' noise is larger than most effects here.** One build's worst p99 was 39 to 62 in three runs, and the median write moved between
7 and 13 within minutes. CPU times were steadier, so most decisions rest on them.

## Causes

Three rolls of the slice, after the changes below:

| A write is sent | Share of all, % | Share of the slowest 1%, % | Their p99 |
| --- | --- | --- | --- |
| Within 100 ms of an election | 0.2 | 6, 6, 6 | 79, 92, 87 |
| In the rest of a leader's first second | 0.8 | 5, 10, 10 | 40, 57, 69 |
| In its seconds 1 to 8 | 7 | 15, 33, 28 | 31, 40, 39 |
| Within 2 s of a start on the leader's machine | 4 | 4, 8, 5 | 26, 28, 27 |
| Within 3 s of the stop of a member of its group | 10 | 19, 10, 10 | 32, 23, 25 |
| 2 to 10 s after a start on the leader's machine | 12 | 7, 11, 13 | 23, 22, 27 |
| In a leader's seconds 8 to 30 | 15 | 17, 8, 18 | 26, 20, 28 |
| At any other time | 52 | 28, 15, 10 | 22, 18, 19 |

- **The worst group is led from a slow machine,** usually by a new leader. By the leader's machine, the p99 ranged from 10 to 103.
  Such a machine doubles the median write for 10 to 80 s.
- **A new leader needs about 1.7 times the CPU time,** for seconds: its request threads use 0.4 to 0.5 cores instead of 0.25, and its compilers 0.35.
  A core thread waits 0.6 s in a run queue for each second that it runs, although the machines are under half busy.
- The guess was deoptimization, and it was wrong. The first second has 5 to 12 uncommon traps, and over 400 compilations. The profile is flat:
  a fifth is interpreted for half a second, and the rest is C1 code. C2 needs 16,384 calls, which the write path reaches after two minutes.
- The switch itself is 6% of the tail, and an election takes 11 to 30 ms. A shorter one was therefore not built.

## Changes

Their effects on latency could not be told from the noise, neither singly nor together. Before them, the first second of a leader had 35 and 44% of
the slowest writes in two runs of the small slice; the 11 to 16% above are from other machines.

| Found | Change | Evidence |
| --- | --- | --- |
| 240 advance connections counted as heavy load, went to worker loops, and returned only in the handover | They return when the load ends | Worker loops ran in 11 of 19 handovers before, and hardly at all in the next 11 |
| Most clients' first write carried a watermark of the new term, and waited for a confirmation round | A watermark that the store has applied passes at once | A test counts the rounds |
| All clients connected to the next standby 100 to 350 ms after the election | Each asks for it every 1 to 3 s | Worker loops left the seven busiest threads of a new standby |
| The new leader mirrored every request from its 100th millisecond | None for 1.5 s | Not measured |
| A busy client refreshed every 125 ms, and each refresh built a core status | Every 250 ms, and only the watermark | A test counts them |
| `LossMeter` linked a downcall on the core's thread, just after the member became a voter | It shares the one for files | Seen in the class loading log |
| A roll names about six standbys per group, so the shadow was always in its dense phase | 4,000 dense requests instead of 20,000 | See below |

The shorter dense phase is a trade-off that these runs do not decide. It halves the shadow's CPU time in a roll, and a roll of the slice had a worst p99 of 29
against 49. But that 49 came from a slow machine, and a new leader's request threads use 10 to 18% more in its first seconds. A later pair had 41 against 39,
and a p99 in a leader's seconds 1 to 8 of 40 against 30, where that of other times was 28 against 24.

## Rejected

| Option | Result |
| --- | --- |
| `SCHED_IDLE` for the compilers and the shadow | Core threads waited 0.70 s per second of CPU time, against 0.69. One run. |
| A slice of 20 ms for those and for the whole start, so that others preempt them | 0.81. One run. |
| C1 only | A leader's core thread stays at 0.36 cores, against 0.25. |
| No uncommon traps (`PerMethodTrapLimit=0`) | A new leader's request threads used 427 ms in its first second, against 438. Medians of nine. |
| `AOTCompileEagerly` | 399 ms, for 3.7 s more in C1 before it leads. |
| An eighth or a sixteenth of the compile thresholds for the request path and the leader's packages | 362 ms against 387, but C1's time in every start nearly doubled, for a reason that we did not find. The slice's worst p99 was 38, against 29 in the next run. |
| Transparent huge pages | 425 ms, and 11 MiB more for each replica. |

## SIGKILL

The kernel frees a process's memory before it closes its sockets. During the 17 ms between the two for an idle replica, one thread remained, and it was running.
A Python process took 3, 13 and 33 ms with 1, 60 and 120 MiB, and a quarter as long with huge pages. But with huge pages for the JVM, the median from the signal to the election's
end was 63 ms against 58, in five and four kills. Half of a replica's resident pages are mapped files.

A second process that shares the address space would defer the teardown, as QEMU's does. It needs `clone` and native code, and a container's kill ends both. Not built.

## Health

| Observed | Change |
| --- | --- |
| Under 25 ms of delay, the standby campaigned 0.6 s before the leader would have handed over: only the leader had counted an earlier needless change. It lost to the leader's latest entries, a cold member won, and the slowest write took 1,000 ms. | The standby first asks the leader, with a pre-vote. The next run's slowest write took 71 ms, though it may not have needed the request. |
| That request could leave under a generation opened for a recovery. 3,780 seeds missed it, and 6 of 121,562 found it. | It has a campaign's conditions. |
| A leader that its own load saturated at times was replaced twice in ten minutes. | The successor's peak counts, not its estimate at one instant. |
| A paused leader cost 527 ms, although it was replaced after 160. The VMs' clocks had drifted 165 ms apart, so writes [waited](../docs/clocks.md) for its clock. | None. With synchronized clocks, five pauses cost 163 to 233 ms. |
| Two leaders that were cut off cost 384 and 594 ms, with those clocks. Neither standby won, perhaps because the partition reached the members at different times. | None |

In a steady slice, the median estimates of 18 leaders were 2.4 to 4.1 ms, and those of followers 2.2 to 5.2. The highest single sample of a leader was 6.4.
A group's median write is twice its leader's estimate. The threshold of twice the others plus 5 ms was thus 11 ms, or a median write of 22 ms, and the worst groups stayed just below it.

So 8b2aac9 lowered it to the greater of twice the others and 5 ms above them, which is 8 ms here. **That was wrong, and was reverted.** Other changes of the same hour were in the second build too.

| Slice | 11 ms | 8 ms |
| --- | --- | --- |
| Worst p99 in a roll | 42, 39, 62 | 41, 39 |
| Leader changes in a roll that no restart caused | 2, 1, 2 | 7, 4 |
| Worst p99, steady | 19, 25, 26 | 33 |
| Leader changes in 138 s, steady | 0, 1, 0 | 6, of which the balancer made 4 |

A change costs the tail about as much as the slow machine did, and can make the balancer move another leader.

## Left to try

- Stock clients reconnect within 300 ms, through an accept path that the standby has never run. Their slowest write is three to five times the Java client's.
- The write executor moves to its own thread on a cold leader, and stays there for seconds.
- A restarted process starts without a history as slow, although its machine has one.
