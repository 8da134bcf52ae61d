# Leader balancing

## Problem

After a cold start or a rolling restart, leaders sit wherever elections left them. There is no
central service to move them, each move stalls a group briefly, and a JVM that has just started makes
a slow leader.

## The first design

| Option | Why not |
| --- | --- |
| A preferred leader per group, by seat number | Every restart of that member costs two moves, needed or not, and the result is only as even as the placement. |
| Every leader computes one greedy plan for all groups, and makes its own move | A leader knows only its own followers' health. The plan would count on moves to a dead machine that never happen. |
| **Each leader decides alone, at random times, from gossip** | Chosen. A move needs a difference of two, so it lowers the sum of squared counts, and moves end. |

Only the last was built, and is in commit ece5fd6. Its test ran it on 400 groups over 100 machines, starting with
more than 15 leaders on one machine: within five rounds no machine has more than 5 (the mean is 4),
and moves have stopped. That test gives each leader exact counts.

Herding was measured on a throwaway model: the real policy and placement for 400 groups, checks every 10 to 20 s,
every leader at first on seat 0, and counts that lag. Simulated gossip lags by 65 ms at the median.

| Machines | Lag | Most leaders on a machine | Moves | Last move after |
| --- | --- | --- | --- | --- |
| 600 | 0; 0.15 s; 1 s; 5 s | From 3 to 1 | 199; 201; 235; 547 | 39; 66; 95; 186 s |
| 60 | 0; 0.15 s; 1 s | From 28 to 7 | 264; 272; 377 | 35; 48; 60 s |
| 60 | 5 s | From 28 to 11 | 6,227 in 10 minutes | Never ends |

The conclusion was that the real lag wastes 1 to 3% of the moves. It compared the policy only with itself, and
assumed that gossip is as quick on busy machines as in the simulator.

The leader's status did not say whether a follower is warm. Instead of adding that, the balancer
required the same term and membership at two checks that are at least the warm-up time apart. Every
restart changes the membership, so this implies warm voters, and it also keeps the balancer out of a
rolling restart.

## What real processes showed

It made 17 moves for 12 groups after a cold restart on starved CPUs, and about 500 in 50 s with 33 leaders on each of 12
machines. After a power loss on 600 machines, 18 had three or four leaders. Those logs were lost, so the causes come from
a rerun of the first case and from a second model:

- **Ranks resonated with the placement.** Group G prefers seat G mod 5, and the placement was round-robin. The rerun's
  cold restart gave six machines 5, 5, 2, 0, 0 and 0 leaders. For 400 groups, the preferred leaders were up to 3 on one of
  600 machines, and 25 on one of 60. The placement now swaps names within a group, which makes that 1 and 7.
- **Greedy moves overshoot, even without lag.** A machine at the mean gives to an empty one, and is then refilled.
- **Herding grows with the leaders per machine.** With 33, a lag of 2 s is enough for moves never to end.
- **A leader that was short of CPU never moved.** That state lasts for 30 s after a recovery, and four times as long
  while the core's clock is slowed. The machines with the most leaders are the likeliest to stay in it.

The rerun made 6 moves, the minimum from its start. What caused the other 11 remains unproven.

## The second design

The model was a throwaway one: 400 groups in three zones, one seed, 200 s. Each cell has the moves, and the time of the last.

| Machines, event, lag | Lower bound | Greedy, every 10 to 20 s | Greedy, every 2 to 4 s | That, with a chance of difference / (4 × own count) | **A shared plan, then that** |
| --- | --- | --- | --- | --- | --- |
| 600, zone returns, 0.15 s | 92 | 91, 34 s; uneven | 98, 28 s | 93, 48 s | 92, 18 s |
| 600, zone returns, 2 s | 92 | 111, 55 s; uneven | 156, 58 s; uneven | 111, 49 s | 92, 18 s |
| 600, random leaders, 1% dead, 2 s | 106 | 128, 52 s; uneven | 223, 104 s | 126, 54 s; uneven | 106, 33 s; uneven |
| 60, zone returns, 0.15 s | 123 | 163, 29 s | 186, 28 s | 158, 64 s | 123, 19 s |
| 60, zone returns, 2 s | 123 | 430, 74 s | 4,724, endless | 209, 54 s | 123, 18 s |
| 12, random leaders, 0.15 s | 28 | 43, 21 s | 182, 17 s | 36, 43 s | 28, 16 s |
| 12, random leaders, 2 s | 28 | 1,983, endless | 5,014, endless | 48, 36 s | 28, 17 s |
| 12, zone stays down, 0.15 s | 14 | 21, 22 s | 274, 21 s | 18, 60 s | 17, 77 s |
| 12, zone stays down, 2 s | 14 | 1,887, endless | 4,882, endless | 23, 51 s | 23, 69 s |

So the option that was rejected at first is the best, once damped greedy moves cover for dead machines. The plan is
first-fit in a fixed order against fixed quotas, because such a plan hardly changes when some of its own moves become
known. The price is slower balancing while a zone stays down. `BalancePolicyTest` runs the real policy and placement with the lag of 2 s.

"Uneven" means that a machine kept two leaders, because all their followers' machines had one. A minimum-cost flow would find
the chain of moves. It was not built: every leader would solve it, and a chain that is half done can make things worse.

Real processes, `benchmarks/leader-spread.sh` on 4 vCPUs, old and new alternately; moves in three runs:

| Build | First start | Zone returns | Rolling restart | Cold restart |
| --- | --- | --- | --- | --- |
| Greedy, old placement | 8, 4, 6 | 4, 6, 7 | 7, 7, 5 | 2, 5, 4; twice still uneven 25 s after all were healthy |
| Plan, new placement | 3, 4, 5 | 4, 4, 6 | 4, 5, 6 | 0, 0, 0 |

The last column is the placement's gain alone; the others mix both changes. After `init` of 50 and 200 groups on 12
addresses, the plan made 20 and 47 moves. The counts at the time when all groups were healthy needed 20 and 43.

## Starting even

- **Recovery** must choose a most up-to-date log, and only ties go by rank. So an idle site restarts with the placement's
  leaders, but a loaded one does not. The plan moves a group at most once, which makes two terms in all.
- **Bootstrap** ignores ranks, because the stagger counts from the process start: the member that `init` activates first
  usually wins. Making the others wait an election timeout started 10 groups on 10 machines, with no move. That is
  not merged. It saves moves once, before any load, and it shifts the simulator's random numbers so that
  `HedgingCostTest` fails, as it does for 3 of 20 seeds without the change.
