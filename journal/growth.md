# Adding groups, slot maps and rebalancing

## Problem

The group count determined slots, witnesses, gossip neighbors and the Java client's group ids, so no part survived a change of it.
[slot-moves.md](slot-moves.md) has the protocol inside the logs; this is everything around it.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where added groups are listed | A file of its own, written by the commands | `cluster.toml`: a program would edit a file with people's comments. A larger `groups` looks like the mistake that must be refused. |
| Their witnesses | New processes for each addition | Existing ones would have to start cores while running. The price is one process per addition, also of one group. |
| Their neighbors | Drawn among the groups that existed at creation | Drawing anew would lose the saved watermarks. |
| The slot map | Rebuilt on demand from the latest views | Keeping the highest epoch ever seen would outlive a forced recovery that takes it back. |
| How the Java client tells a moved slot from a new leader | `OTHERGROUP`, with the range and members | A reload is rate-limited to 200 ms. Guessing by address fails with recycled ones. Asking costs a round trip in the pause. |
| Its leader probe | `DBSIZE` | A key can move away. |
| Resuming | Wait for running moves, then plan again | A plan file would be outdated and on one machine. |
| The plan | Greedy runs of consecutive slots, by excess load and size | Single slots would fragment the map and follow sampling noise. |

With 16,384 ranges, `CLUSTER SLOTS` first had 8.9 MB and took 31 to 49 ms to encode. Listing followers once per group made that 3.7 MB and 3 to 9 ms. That was undone, because it [broke ioredis](bugs/ioredis-refuses-pipeline-after-move.md).

The Java client of 0.1.0 takes a range's position for its group id. After `add-groups` it answered 40 of 40 increments rightly. After a rebalance,
a running one answered 23 and failed 17, and a new one failed all, with `WRONGGROUP` and no wrong answer.

## On separate machines

[scale.md](figures-many-machines.md#moving-slots) has the set-up. Every line is one run. None had a failed request, and no finished check a violation.

| Run | Result |
| --- | --- |
| Two-core servers with six replicas each, 1 GiB | 7 MiB/s; steady p99 19 to 42 ms. The window rule was suspected, but these machines were too small, and the rule is unchanged below. |
| The same, doubling | 14,200 to 15,000 requests/s, with 140 elections |
| Four-core servers, 512 MiB | 26 to 29 MiB/s; slowest write near the switch 112, 36 and 135 ms |
| The same with a bounded young generation | 29, 44 and 20 ms. The stalls had come 0.6 s after the switch, in the whole target. A flush at the ownership entry was a wrong guess: they recurred every 9 s of a copy. Other commits differ too, so collections are an inference. |
| Doubling, 80% reads, 2,048 outstanding | 86,000 to 113,000/s; the change took 26 s |
| Doubling, 50% reads of 100 B, 8,192 outstanding | 250,000 to 344,000/s; 73 s. One of the two checks timed out. |
| Doubling, 1 KiB writes, links capped at 400 Mbit/s | 26,000/s before; 147 s, too late for a figure afterwards. 47 transfers started because a saturated leader counted as degraded. |
| Skew, 80% reads | One group's load went from 174,000 to a planned 58,000 in 34 s. Throughput went only from 128,000 to 134,000/s. |
| Skew, 50,000 writes/s of 1 KiB | The first move copied 1 GiB for 3 MiB of data, and ended only about when the load did. |

The two generators were suspected, since one group alone gave as much as six. In the skew runs, every server also had a replica of every group.

## With saturated leaders

9fa7118 on 1-core AMD EPYC VMs, one for each replica of three groups of three, with three 4-core generators (two for `skew`). The options were
`--concurrency 1024 --load-options="--value-size=100B --read-share=0.5"`, and `--phase 40` except for `double`. Leaders were 100% busy, followers mostly 15 to 45%,
and generators at most 50%. The factors did not rise, so more generator capacity is no remedy.

| Run | Requests/s before | After | Change, s | Refused |
| --- | --- | --- | --- | --- |
| `double` | 39,700, 38,000, 31,900 | 39,900, 47,400, 47,400 | 70, 41, 97 | 639, 59, 53 |
| `double-steady` | 52,500 | 67,900 | 40 | 0 |
| `skew` | 54,100, 54,400, 44,200 | 65,500, 56,000, 59,500 | 89, 89, 70 | 0 |
| `double-steady`, `--concurrency 6144` | 64,000 | 91,100, on five groups | 132 | 6.6 million |
| `skew`, the same | 42,300 | 54,600 | 122 | 324,000 |

The report rejects the four runs with `--phase 40` whose change took over 80 s. A first attempt never started: an AOT cache can take 100 s on one core.

- **A leader stays 100% busy while it serves less.** Alone it served about 50,000 requests/s, as one of three 17,000 to 22,000, and as one of six 11,000.
  With 6,144 outstanding, a leader received 10,000 to 24,000 TCP segments a second, nearly one per request. Its JVM had 33 to 50% of the core; the VMs' network tunnel and
  steal took most of the rest. The inference is that a client that spreads a closed loop over more groups sends smaller packets. It was not tested on a real network.
- **More outstanding requests** were meant to restore the batching. They only overloaded the leaders.
- **A roll keeps leaders cold.** Three groups fell from about 56,000 to 33,000 when it began. Each run had 55 to 61 elections. Even without restarts, a saturated leader
  counted as degraded and handed over. This build precedes the changes for [hot groups](hot-groups.md).
- **Moves are slow.** A range of 0.4 MiB took up to 45 s and 60 MiB, presumably for its changes and the tokens of a million writes.
- **A move into an overloaded group did not finish.** With 6,144 outstanding, the plan began with 217 slots between two of the initial groups. The slowest writes took 2 s.
  The move copied 8 MiB in 99 s, ended a second after the load, and held up three others. The cause was not isolated: the scan of the tokens may have
  been too slow, or the lag above the 0.4 s that a freeze allows. This is open.

## A move did not catch up with a source that writes at full speed

The copy reads 1 MiB of log per batch, one batch at a time. Two groups of three on one 32-core VM, at 200,000 writes/s of 1 KiB, moving a third
of the source's slots, two alternating runs of 22 s each:

| Log per batch | Copied, MiB | Finished |
| --- | --- | --- |
| 1 MiB | 70, 19 | No |
| 8 MiB | 611, 433 | No |

The larger batch was not kept: it is no fix, and 32 exports could hold 256 MiB. The source must slow its writes while a copy loses ground, as it does for a
[lagging follower](follower-lag.md).

Each acknowledged batch now gives the source a credit of log bytes: 1 MiB if it reached the end of the log, and otherwise half of what it covered.
These were rejected on paper:

| Option | Why not |
| --- | --- |
| Delaying commits, as for a follower | It also delays imports, aborts and the freeze. Two groups that export to each other would wait for each other. |
| Throttling only while the copy is behind | The scan advances only in a batch that reaches the end, and each of those would be followed by a backlog at full speed. |
| A fraction of the covered bytes for every batch | It would shrink the last batches, but drain the credit at any load, so it needs a minimum rate. |
| A fixed timeout | A short one lets a source outrun a slow target. A long one stalls it when the target fails. |

The same move of 10 MiB, one run each, while other jobs saturated the VM:

| Build | Move | Writes/s before and during it | Slowest write during it, ms |
| --- | --- | --- | --- |
| Without the credit | Unfinished when the load ended, after 18 s and over 179 MiB | 177,000 and 100,000 to 119,000 | 263 |
| With it | 12 s, frozen for 29 ms | 71,000 and 19,000 | 582 |

No request failed. A target that needs over 0.4 s for every batch still prevents the freeze.

## Doubling with fixed CPUs for each group

**Scaled down:** one group of five becomes two, each on one vCPU of a Xeon VM whose other vCPUs were saturated. The generator had two more. The servers were the native executable of 9bc034e9, with
`REJOINDB_MEMORY=1GiB benchmarks/doubling.py 20 21 --generator-cpus 22,23 --concurrency N`. Every answer was checked; no run had a violation or a failed request.

| Outstanding requests | Thousand requests/s before | After | Factor | Change, s |
| --- | --- | --- | --- | --- |
| 1,024 | 46, 53, 54, 53 | 82, 86, 77, 88 | 1.79, 1.62, 1.44, 1.67 | 28, 28, 26, 31 |
| 2,048 | 60 | 107 | 1.77 | 29 |
| 4,096 | 66, 61, 61 | 115, 105, 99 | 1.74, 1.70, 1.61 | 31, 32, 32 |

**The target of 1.8 is missed**, with a median of 1.68. In the five runs that recorded it, each group used 95 to 100% of its vCPU and the generator at most 0.3, so the groups are the limit, and share the load evenly.
A closed loop gives each of two groups half of its requests, and so smaller batches: one group alone is about an eighth slower with 1,024 than with 2,048. That does not explain the runs with 4,096, and no profile was taken.

Two single runs had groups of three. The native executable of a2d63a79 gave 1.67. The JVM gave 2.06, but its first phase began after only 15 s on one vCPU, and was probably still compiling.

## Gossip without moved slots

For comparison with the [fragmented site](../docs/simulation.md#gossip-in-a-whole-site):

| Phase | Per replica | 10 groups | 50 | 200 | 400 | 4,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Steady | Messages/s | 3.6 | 3.6 | 3.6 | 3.6 | 3.6 |
| | Bytes/s | 140 | 140 | 140 | 140 | 140 |
| | Most links (the mean is 6) | 9 | 13 | 12 | 13 | 14 |
| | Heap for the views, kB | 11 | 58 | 222 | 432 | 4,300, extrapolated |
| Cold restart, starts within 10 s | Messages/s over 20 s | 3.6 | 6.8 | 17 | 27 | 83 |
| | kB in all | 12 | 47 | 176 | 350 | 4,219 |
| | All slot maps right after the last start or election, ms | 35 | 65 | 65 | 65 | 85 |
| Rolling restart in 60 s | Messages/s | 4.7 | 8.7 | 21 | 35 | 147 |
| | kB/s | 0.6 | 2.5 | 9.4 | 18 | 216 |
| | A new leader is in all slot maps, median, ms | 35 | 55 | 65 | 65 | 210 |
| | The same, maximum, ms | 45 | 65 | 110 | 140 | 605 |
| One zone of three loses power | kB in all | 5 | 17 | 62 | 126 | 1,302 |
| | All slot maps right after the last election, s | 0.05 | 4.5 | 4.2 | 4.7 | 4.9 |
