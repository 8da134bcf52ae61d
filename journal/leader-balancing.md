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
and moves have stopped. That test gives each leader exact counts. It has not been measured on a real
fleet, where gossip lags.

The leader's status does not say whether a follower is warm. Instead of adding that, the balancer
requires the same term and membership at two checks that are at least the warm-up time apart. Every
restart changes the membership, so this implies warm voters, and it also keeps the balancer out of a
rolling restart.
