# Leader balancing

## Problem

After a cold start or a rolling restart, leaders sit wherever elections left them. There is no
central service to move them, each move stalls a group briefly, and a JVM that has just started makes
a slow leader.

## Options

| Option | Why not |
| --- | --- |
| A preferred leader per group, by seat number | Every restart of that member costs two moves, needed or not, and the result is only as even as the placement. |
| Every leader computes one greedy plan for all groups, and makes its own move | A leader knows only its own followers' health. The plan would count on moves to a dead machine that never happen. |
| **Each leader decides alone, at random times, from gossip** | Chosen. A move needs a difference of two, so it lowers the sum of squared counts, and moves end. |

Only the last was built. `BalancePolicyTest` runs it on 400 groups over 100 machines, starting with
more than 15 leaders on one machine: within five rounds no machine has more than 5 (the mean is 4),
and moves have stopped. That test gives each leader exact counts.

Herding was measured on a throwaway model: the real policy and placement for 400 groups, checks every 10 to 20 s,
every leader at first on seat 0, and counts that lag. Simulated gossip lags by 65 ms at the median.

| Machines | Lag | Most leaders on a machine | Moves | Last move after |
| --- | --- | --- | --- | --- |
| 600 | 0; 0.15 s; 1 s; 5 s | From 3 to 1 | 199; 201; 235; 547 | 39; 66; 95; 186 s |
| 60 | 0; 0.15 s; 1 s | From 28 to 7 | 264; 272; 377 | 35; 48; 60 s |
| 60 | 5 s | From 28 to 11 | 6,227 in 10 minutes | Never ends |

So the real lag wastes 1 to 3% of the moves, and nothing was changed. Moves stop converging only if all counts
lag by a good part of the interval.

The leader's status does not say whether a follower is warm. Instead of adding that, the balancer
requires the same term and membership at two checks that are at least the warm-up time apart. Every
restart changes the membership, so this implies warm voters, and it also keeps the balancer out of a
rolling restart.

[Real processes](../docs/performance.md#spread-of-leaders) on loopback addresses ended even after every event, but
made 17 moves for 12 groups after a cold restart on starved CPUs. That count includes transfers that timed out,
and the logs were not kept: late gossip and needless elections are the suspects.
