# Handover

The first two findings come from merging the event logs of a rolling restart with the load's history.
Their changes were measured only together, in the second row of the table in
[leader-warm-up.md](leader-warm-up.md).

## The leader moved at every restart

Five restarts caused five handovers. Among equally good voters the leader took the first in seat order,
which is the next one that a rolling restart stops.

| Option | Verdict |
| --- | --- |
| Prefer the member that has just restarted | Ideal for the count, but its JVM is the coldest. It stays the second criterion, after warmth. |
| The previous seat | Right for an ascending order, and the worst choice for a StatefulSet's descending one. |
| **The farthest seat** | Chosen: either order reaches it last. Five restarts now cause two handovers. |

## Serving waited for the former leader's removal

A session starts when the whole log is committed. The review that followed the new leader's first
commit proposed the former leader's demotion before the session was checked, so clients waited for that
entry as well (13 ms in one trace on a busy machine). The session is now checked first.

## Most of the stall came after the election

The four syncs of a handover were blamed for its 35 to 55 ms. On an idle 32-vCPU VM (round trip 0.07 ms,
sync 0.4 ms), the election took 4 to 8 ms, but the first write was acknowledged 27 to 35 ms after it.
A profile of every thread, by millisecond, had no hot spot. It showed a chain of about ten hand-offs, each
through code that ran for the first time or had just been deoptimized, and work that competed with it:

| Found | Change |
| --- | --- |
| A new leader probed each follower twice before it sent its first entry | It sends the entry at once, and probes after a mismatch |
| The former leader redirected only when that entry arrived, so connecting followed the election | It redirects when it has voted for its successor. Redirecting at `TimeoutNow` would be sooner, but a target that does not campaign would redirect back, and stock clients give up after five redirects. |
| Each new connection's watermark waited for a confirmation round | One at or below the session's start index is accepted at once. Only a rejection needs a quorum. |
| Removing the former leader took two membership entries, and each made every member announce and review, just as the clients arrived | It waits for two heartbeats |
| The first event after a quiet period started the log's thread, and `Thread.start` waits until that is scheduled (9 ms for another thread in one trace on a busy machine) | The thread is permanent |
| After a kill, candidates waited for the dead leader's turn, and a pre-vote that arrived before a voter had seen the connection close was repeated only after 25 ms or more | Only connected voters have a turn, and a voter's report that it has no leader repeats the request |

None changes a safety rule; 20,000 seeds passed. They were measured only together, alternately, with
`--workload key-value --keys-per-group 10000 --preload --warm-up 7s`, and five restarts or two kills a run:

| ms | Before | After |
| --- | --- | --- |
| Rolling restart: from the election to the first write | 28, 27; 35, 31 | 17, 21; 18, 23 |
| Rolling restart: longest stall | 32; 45 | 23; 31 |
| Rolling restart: write p99 | 11.6; 10.9 | 9.8; 12.4 |
| Hot rolling restart: longest stall | 46; 37 | 21; 21 |
| Hot rolling restart: write p99 / maximum | 11.3 / 80; 18.6 / 75 | 8.6 / 45; 9.5 / 57 |
| Leader killed: longest stall | 77; 90 | 59; 57 |

The p99 of the average group did not move, because a handover delays fewer than ten of its writes. Its
slow writes are scattered: 8 to 15 ms, a few at a time, mostly in the half second in which the next JVM
starts and compiles on the same machine. The generator's own lag had a p99 of 1.6 to 2.2 ms in those runs.

## A hot group's connections moved in the middle of the handover

They reached the new leader on its core's loop, counted as heavy load at once, and then stopped reading
until their backlog was answered, so that they could move to worker loops whose threads had yet to start.
A follower can see that its group is hot from the growth of its log. Above 1,000 entries a second it now starts
the worker loops, so that new connections go straight there. This change by itself, alternately:

| Hot rolling restart, ms | Without | With |
| --- | --- | --- |
| Write p99 | 12.2, 9.5, 9.0 | 8.3, 8.4, 7.2 |
| Maximum | 59, 67, 55 | 36, 42, 27 |

Three later runs with the change had a write p99 of 7.7, 8.8 and 8.9 ms and a maximum of 27, 79 and 40 ms, so the
p99 target of 8 ms was met in two runs of six.

The guess had been that a new hot leader is slow until C2 has compiled it. From 50 ms after the election
on, its median write took 2 to 4 ms, as before the handover.

## Not changed

- A vote is two sequential syncs, one for each copy of the identity. Writing both at once would save one
  sync (0.4 ms here), but a crash could then damage both.
- After SIGKILL, 25 to 40 ms pass before the election starts. Most of that is the kernel's teardown before
  it closes the sockets (see [core-thread.md](core-thread.md)).
- The Java client connects to a new leader only when it is redirected. Connections to all members ahead of
  need would cost five times as many sockets, for round trips that now overlap the election.
- A scheduler slice of 0.2 ms for the threads on the request path (`sched_setattr`), so that they preempt
  the compilers. Side by side on saturated CPUs it doubled the median write: 116 and 96 ms against 47 and 56.
