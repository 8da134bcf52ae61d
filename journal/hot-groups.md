# Leader changes in a hot group

A [bulk load](full-size-group.md#loading) had 16 needless leader changes in four minutes, and the [generator of heavy traffic](fairness.md) often ended in one.
Since then, timeouts and thresholds scale with the wait for a CPU. Builds that log each gap at the standby and each degraded sample showed what is left:

- The leader is silent for 50 to 165 ms when other work competes for its CPUs, mostly without a long collection. At the start of a burst the standby's
  CPU wait ratio, sampled every 500 ms, is still below 1.
- The leader's own load makes its round trips 2 to 9 ms and its timer up to 12 ms late. Followers hardly wait, so it looks degraded.

Both existing remedies learn only from a needless change, and each learns separately.

| Option | Verdict |
| --- | --- |
| A timeout that follows the recent gaps | Not built. Noisy machines have such gaps at ordinary load too, where a pause must cost 150 ms. It would not prevent the handovers. |
| The leader reports its CPU use | Not built. It would cover reads, but every new leader's compilers look the same. |
| **Each member measures the growth of its log** | Chosen. It needs no message, and changes nothing at ordinary load. |

The price: a paused leader of a hot group is replaced after 300 ms instead of 120.

## Measurements

One group, confined by `taskset` on a shared VM with 32 vCPUs and a load average of 25 to 100. The builds alternated, except that those of the second row ran side by side.
A run takes 30 to 50 s. The generator is `benchmarks/driver fairness --inputs GENERATOR --seed 1`.

| Runs with a leader change | Base | Before | After |
| --- | --- | --- | --- |
| 1,400 writes/s of 32 KiB, 6 vCPUs | 886b2f02 | 0 of 3 | 0 of 3 |
| Generator, 6 vCPUs, 30 busy processes for 1 s in every 4 | 886b2f02 | 0 of 2 | 0 of 2 |
| Generator, 4 vCPUs | 886b2f02 and d5e9cac6 | 0 of 6 | 0 of 6 |
| Generator, 6 vCPUs, CPU wait ratio forced to 0 | 886b2f02 | 3 of 3: one silence, two handovers | 0 of 3 |
| The same | d5e9cac6 | 1 of 3: a silence | 0 of 3 |

We expected more noise to reproduce more changes. It does the opposite on one machine, where it raises every member's ratio: only one of five exploratory runs
had a change, a handover. The last two rows therefore stand in for noise that the followers do not see, as on separate machines. Only they show a gain.
The bulk load on separate VMs was not repeated, and no run lasted an hour.

These runs tolerated three times the threshold. d5e9cac6 has a higher threshold than 886b2f02, at which that would about equal 25 ms of delay, so the factor became two.
No leader was degraded in the last row's runs with the change.

At 150 writes/s, the longest stall of `bench --scenario leader-pause` was 192 and 152 ms before, and 146 and 182 ms after.
