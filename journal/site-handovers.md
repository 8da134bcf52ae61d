# Handovers with many clients on small machines

## Problem

In the first [full-size run](full-size-run.md) some groups stalled for 10 s in the rolling restart, although a handover
takes 30 ms on one machine. Rehearsals with 4 to 8 generators had stalls of at most 0.5 s. The missing part was the
number of clients: the full site has over a hundred on each leader.

All figures here are from 17 groups on 27 VMs with 3 vCPUs, at the full load per group, from 32 generators with four I/O
threads each, so 256 connections per leader. In each run of 20 s, every leader gets SIGTERM at a random time and restarts.
That reproduced stalls of 3 to 5 s, while the logs showed a new leader within 80 ms.

## The clients' probes

After 100 ms of silence, each I/O thread connected to all five members, repeated each redirected probe after 2 ms at first, and
after 200 ms fetched four slot maps. For a leader that was only slow, a hundred clients did so at once, to the machines whose
answers it needed. Now the search spares that leader, adds one member every 50 ms, and reloads the slot map only if it reaches nobody.

| Alternating runs, ms | Before | After |
| --- | --- | --- |
| Median group's stall | 1,104, 497, 1,021 | 550, 507, 545 |
| Longest stall | 5,247, 3,068, 3,501 | 2,821, 2,982, 5,493 |
| Generators' own lag, p99 | 9.7, 4.6, 7.1 | 2.0, 1.4, 1.8 |

This had been the guess for the whole stall. It was wrong: the longest stalls did not change.

While a whole site is down, an I/O thread used to retry each of 2,000 addresses every 100 ms. It now has a budget of 1,000
probes a second. That change was not measured by itself.

## Three leaders on one machine

Per-thread run and wait times from `/proc`, four times a second, showed the cause. The longest stalls were on machines with no idle time,
which already had one or two leaders and a JVM that was starting or compacting. The new leader's core thread ran for 35 ms and waited for 190
in each interval, and it needed about 300 ms of CPU time to accept its clients. A CPU profile of that work had no hot spot.
The handover had chosen its target by the order of restarts alone, and the balancer corrected that 10 to 20 s later.

Handovers and elections now prefer the machine with the fewest leaders. C2 and compactions took as much CPU time as the
request threads, so their priority was tried next, from a script outside the process.

| ms | Write p99 | Longest stall |
| --- | --- | --- |
| Gentler probes only | 1,221, 1,286, 2,277 | 2,821, 2,982, 5,493 |
| And the choice of machine (other VMs of the same size) | 332, 684, 328 | 1,380, 2,015, 1,317 |
| And nice 12 for C2, compactions and the warm-up; alternating with the row above | 163, 240, 260 | 857, 1,491, 1,489 |

The product uses nice 10 for C2 and 5 for compactions, because a hot group stops writing when compactions fall behind. The warm-up
keeps its priority: threads that it starts would inherit a lower one. Those values were not compared with the script's.
An earlier trial of C2 at idle priority had shown no gain, but it counted terms and not latency.

## Not built

- Connections to all members ahead of need would take the accepts out of the handover, at five times the sockets.
- A machine on which a JVM has just started is a bad target for a few seconds. The worst remaining stall in a rehearsal, 2.6 s,
  was such a case. Members would have to report their machine's idle time several times a second.
