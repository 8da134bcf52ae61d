# Leaders on contended machines

[Measured latencies](leader-health.md) have since replaced this signal.

## Problem

In a steady run of 18 groups on 32 VMs, the median group's write p99 was 21 ms and the site's 63 ms. One group had 159 ms and
no other over 30. Its leader's VM lost 41% of its CPU time to the hypervisor. The first guess had been TCP timeouts in the
tunnels; the kernel's counters showed none under load. A slow follower is hidden by the quorum, but nothing hid a slow leader.

## The signal

| One sample of 12 s on each of 27 VMs | Steal of at most 3% | 8 to 9% | 18 to 21% |
| --- | --- | --- | --- |
| VMs | 21 | 3 | 3 |
| Mean lateness of a 20 ms sleep, ms | 0.13 to 0.34 | 0.32 to 0.38 | 0.41 to 0.79 |
| Round trip p90, ms | 2.1 to 4.4 | 4.7 to 5.5 | 6.3 to 12.4 |

| Option | Verdict |
| --- | --- |
| The leader's own latency | It cannot tell a slow machine from a slow network or a hot group. Every leader would look worse than its followers. |
| Round trips between followers | Exact, but hundreds more packets a second for each group, even when idle |
| Timer lateness | Portable, and it covers CPU quotas too. It separated the machines poorly, and a hot leader's collections would count. |
| **Steal in `/proc/stat`** | Chosen: one read every few seconds, and independent of who leads. It misses a slow network and neighbors in the same kernel. |

A contended member reports that it is not warm, which elections and handovers already respect, so no message changed.

## Result

Two later steady runs, each on new VMs and with 128 instead of 8 client threads, had a write p99 of 31 and 32 ms, with median
groups of 21 and 24 ms and worst groups of 137 and 51 ms. Steal cannot be set, so there is no comparison on equal machines, and the
thresholds were not tuned.
