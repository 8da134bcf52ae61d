# Handover

Both findings come from merging the event logs of a rolling restart with the load's history. The two
changes were measured only together, in the second row of the table in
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

## Not changed

- A vote is two sequential syncs, one for each copy of the identity. Writing both at once would save one
  sync (0.7 ms here), but a crash could then damage both.
- After SIGKILL, 40 to 50 ms pass before the election starts, against 3 to 5 ms for the election itself.
  Most of that is the kernel's teardown before it closes the sockets (see [core-thread.md](core-thread.md)).
- The Java client needs a connection, a handshake and a watermark check before its first request to a new
  leader. Connections to all members ahead of need would save about two round trips, for five times as
  many sockets.
