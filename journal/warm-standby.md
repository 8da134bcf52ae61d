# Warming the standby with real requests

## Problem

After every start, every follower ran a [synthetic group](leader-warm-up.md). That was half the CPU time of a start, on
machines that also host leaders. It compiled its own commands instead of the workload's, and loaded no rows.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| Where do mirrored requests run? | A flag on the real request path; a second instance | The second instance has no reference to the core or to a forwarder, so no wrong branch can commit anything. |
| On which thread? | The core's; its own | Its own: cold code would delay acknowledgements. |
| Which requests? | The first after each interval; bursts of 20 | Bursts. The first is nearly always the head of a pipeline. |
| One connection with [forwarding](forwarding.md)? | | Two. The mirror needs plain RESP and backpressure, and its backlog would precede the forwarded requests. |
| An idle group | Replaying old samples; a fixed preamble | Six fixed commands, which only initialize classes. |

The shadow's entries are never applied. The expiry sweeper, the format migration and a read that waits for the logged
clock would therefore repeat forever, so a shadow session skips them. Its writer state goes stale, and is renewed every second.

## Measurements

All are from an idle 32-vCPU AMD EPYC VM, with volumes on tmpfs. Four experiments ran side by side. Each had one group on 4 vCPUs and its
generator on 4 others, with 120 Java clients and 775 requests/s. Variants alternated three times, with two leader changes
a run, each after 11 s of load. Figures are the median and range of the slowest write around a change, in ms.

**By itself it was a loss.** The commit that replaced the synthetic group (b9d59b8), against its parent:

| | Synthetic group | Mirroring |
| --- | --- | --- |
| SIGTERM, `orders` | 108 (79 to 165) | 199 (127 to 317) |
| SIGKILL, `key-value` | 186 (150 to 266) | 266 (168 to 287) |
| SIGTERM, `key-value`, TLS | 2,118 (934 to 2,408) | 2,531 (1,876 to 3,523) |
| CPU seconds of an idle follower's first 10 s | 2.44 (2.27 to 3.04) | 1.33 (1.32 to 1.44) |
| Its anonymous memory, MiB | 74 | 53 |

Neither build answered `RJ.STANDBY`, so 240 connections were opened during each change. The probable cause of the loss is that the synthetic group
had run connection set-up and the leader's half of the core, and mirroring runs neither.

Once clients connected in advance (a2b26b6, `benchmarks/handover.py --warm-up-seconds 11 java java`, `key-value`):

| | Without | With |
| --- | --- | --- |
| All warming (`leaders.warm_up`) | 38 (19 to 69) | 18 (11 to 21) |
| Only the core's warm-up, below | 21 (20 to 33) | 20 (16 to 26) |

The two "with" cells are one configuration on different vCPUs. The synthetic group was not measured with such clients, nor were TLS and a store larger than the caches.

## The leader's half of the core

A profile of a successor, on a busy machine, showed 12 ms from the election to the first read. In the first 60 ms, 40% of its core thread's
samples were in the interpreter or inside the JVM, although the AOT cache had loaded every class. `CoreWarmUp` (a2b26b6) therefore ran four cores in
memory, on the standby only. The guess was a gain of 10 ms. The measured 1.4 ms is within the noise. On the slice the median handover took 46 ms without it and 45 with it, so it was removed.

## Connections moved in the handover

The same profile showed the clients' idle connections still on the worker loops that had accepted them in a burst. A connection reconsidered its loop only
at its next request, which for these is the handover. Idle connections now move at the periodic stall check. That was not measured by itself.

## Costs

| Phase | The standby's shadow thread |
| --- | --- |
| The first 20,000 requests, which is 26 s at this rate | 0.18 to 0.19 cores. The group's total rose from 0.95 to 1.27 cores, and its median write from 1.4 to 1.7 ms. |
| Afterwards | Under 0.02 cores (one run on a busy machine) |

In the dense phase of b9d59b8, one replica had 205 to 229 MiB of anonymous memory. A later build's standby had 86 MiB, against 74 for other followers. The cause was not isolated.
One change between them came from the simulator: the shadow completed writes within `write`, which no socket does, and so reentered the connection's encoder.
A shadow thread that spun without traffic was seen once before that fix, and not in one attempt to reproduce it afterwards.
