# The standby

## Problem

A roll of 18 groups on separate machines changed leaders 35 to 45 times, about half of them for balance, some to a JVM that
was 10 s old. A successor was chosen only when it was needed, so nothing could be prepared.

## Who has already restarted

A leader that hands over to a restarted member moves once. Only the first to stop has none, so the floor is 1.2 changes per group.

| Option | Verdict, by argument |
| --- | --- |
| The highest generation number, as before | One crash offsets a member's count for good. |
| The youngest member | Always right, but the standby changes at every restart, and no choice is left for balance. |
| Any member younger than the leader | In a second roll in the same order, those are exactly the members still to come. |
| **The members after the longest gap between starts** | Chosen. It needs no pace or order. A long pause within a roll only narrows the choice. |

`RollingRestartTest` runs the real cores of 18 groups on 27 machines, one seed:

| Order | Changes in the roll | Machines that the balancer then has to relieve | Per group |
| --- | --- | --- | --- |
| Ascending | 22 | 1 | 1.28 |
| Descending | 22 | 3 | 1.39 |
| By machine | 23 | 0 | 1.28 |
| Random | 22 | 2 | 1.33 |

Warmth cannot choose the standby, since being the standby is what warms a member. A handover still skips a cold standby for a warm
voter, so a roll with only seconds between restarts costs more changes. Ties first went to the farthest seat alone. Real processes that were
rolled twice, 4 s apart, then moved the leader at every restart of the second roll: the warm members were the next to stop. Ties now go to the youngest.
That alone left 9 changes in four simulated rolls. Counting gaps from 2 s instead of 10 s, and the latest of equal ones, makes it 5.

Gossip does not carry restarts, and adding them would multiply its traffic in a roll by five. The balancer instead counts leader
changes that did not even the counts. Blocking on any one would never end in a site of 400 groups, hence the share of 2%.

## The switch

| Step | Before | Now |
| --- | --- | --- |
| The target syncs the last entries | Up to 1 round trip and 1 sync; 300 ms if it does not answer | While the leader serves, or overlapped with the election |
| `TimeoutNow` | 0.5 round trips | The same |
| Votes | 1 round trip, 2 syncs | The same |
| The first entry | 1 round trip, 1 sync | The same |

Slowest write in 200 simulated runs of `LoadedGroup` (round trip 2 ms, sync 1 ms, 150 writes/s). The simulator gives a vote one
disk latency, and has no client network or kernel teardown.

| Median; maximum, ms | Before | Now |
| --- | --- | --- |
| Handover | 8.6; 17.2 | 8.8; 13.6 |
| Kill | 28.9; 36.4 | 16.1; 23.8 |

The guess that overlapping would shorten the median was wrong: at this load there is usually nothing to wait for. The gain after a kill
is the 12.5 ms that candidates waited in the first 10 s of their process, as in these runs. Older ones gain only a known winner.

Not built, for about 1 ms each:

- The leader asks for the votes on its target's behalf. A target that has just died then costs a second election.
- A vote leaves after the first copy of the identity. One damaged copy could then undo it.
- Serving before the first commit. Writes wait a round trip for the agreed time anyway.
