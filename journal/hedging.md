# Hedging and read rounds on a slow network

## Problem

A read round goes to the quickest quorum, and a commit normally needs no witness. After a fixed 4 ms the
leader asked everybody. In the first run on separate machines (40 groups, an idle round trip of 2 ms with a
p99 of 13 ms) that delay expired for most rounds: the witness process used 0.3 cores, and the network's tunnels
cost as much CPU time as the replicas, in proportion to packets. On loopback the same 4 ms was too long: with
one member down, a slow follower cost a write 4 ms before the witness was asked.

## What the delay is derived from

| Option | Verdict |
| --- | --- |
| The time until a quorum has answered, as TCP derives its timeout | Rejected by argument. A hedged sample includes the delay, so beside one slow follower the delay grows until it never expires. |
| The same, without the hedged samples | Rejected by argument. If the network slows down, every round is hedged and none is sampled, so it also needs a back-off. |
| **The time until a majority of the data seats has answered** | Chosen. With a witness, that is one voter short of a quorum, so no hedge is in it. |

A read round waits three times that average, and then asks one more voter per delay, the witness last. A commit
waits one average after the majority, because the witness itself needs that long. `timing.hedge_delay` is now
the lower bound, 1 ms. The factors were chosen by argument and not tuned.

## Fewer rounds

Every pass with a new read used to start a round, so at 625 reads/s nearly each read cost six packets. While a
round is pending, the next now starts only when the average, less 1 ms, has passed. On loopback that is at once.
On a slow network a group sends about one round per round trip, and a read waits up to one round trip longer.
One round at a time everywhere would be simpler, but would double the time of the sixth of all reads that
arrive during a round on loopback, which is the p99.

## Result

`HedgingCostTest` has the load of an average group for 3.2 simulated seconds, at a round trip of 3 to 12 ms.
Both changes were measured together; the second row is the delay's gain alone.

| | Before | After |
| --- | --- | --- |
| Messages | 24,734 | 8,161 |
| Of those, to the witness | 2,062 | 64, the heartbeats |

## The average was too low

`HedgingCostTest` allows fewer than 2,000 empty appends, and passed only by its seed: 200 seeds gave 1,923 to 2,044, and
58 failed. Raising the limit would have hidden a fault. A round started every 4.8 ms at a mean round trip of 7.5 ms.
When a sample ended, `MajorityLatency` began the next with the latest value, which was already in flight, and timed
only the rest of its round trip. A sample now begins in the pass that sends its value.

The same load in the simulator, ten seeds, before and after:

| Mean round trip | Messages | Read p50 / p99, ms | Write p99, ms |
| --- | --- | --- | --- |
| 0.1 and 2 ms | Unchanged | Unchanged | Unchanged |
| 3.75 ms | 12,783 to 10,383 | 5.6 / 7.9 to 6.0 / 8.7 | 5.8, unchanged |
| 7.5 ms | 8,234 to 6,958 | 11.4 / 15.7 to 12.5 / 17.7 | 11.2, unchanged |

That is the trade that "Fewer rounds" intended: a sixth fewer messages on a slow network, for reads that take about a
tenth longer. It was not measured on separate machines.

## Rejected: batching the appends to the fourth follower

A commit needs only three followers, so the fourth could get its entries eight at a time. A throwaway patch to
`Replicator` did that in the simulator: 5,000 single writes, a round trip of about 2 ms, and 2% of the messages
up to 12 ms late.

| | Messages | Write p50 / p99, ms |
| --- | --- | --- |
| Every follower at once (kept) | 42,921 | 2.4 / 5.2 |
| The fourth in batches | 35,431 | 2.7 / 8.2 |

The spare follower is what hides one late message, and the write p99 matters more than 17% of the messages.
