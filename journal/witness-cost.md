# What the witness costs in CPU and latency

## Problem

With a witness, a commit and a read confirmation need four of six voters instead of three of five.
[witness-availability.md](witness-availability.md) has what that buys. This entry has the price.

The witness itself is not on the request path: it gets a position with each heartbeat, and is asked
promptly only after the hedge delay. The fourth voter is a third follower. So a read costs three
confirmations instead of two, and a write waits for the fourth of five syncs instead of the third.

## Measurement

Two running groups at commit 5158234, with and without a witness, were loaded alternately with
`bench --config ... --workload key-value --value-size 1KiB`. Hardware: 24 vCPUs of a shared AMD EPYC VM,
one virtual disk, loopback. Every history was checked. Each cell has the three runs in order.

| 150 writes/s + 625 reads/s, 6 s per run | One witness | None |
| --- | --- | --- |
| Cores | 0.80, 0.74, 0.86 | 0.72, 0.71, 0.83 |
| CPU per operation, µs | 1,030, 950, 1,110 | 920, 920, 1,070 |
| Write p50, ms | 1.71, 1.84, 2.11 | 1.69, 1.82, 2.26 |
| Write p99, ms | 4.3, 3.1, 3.2 | 91, 4.0, 4.4 |
| Read p50, ms | 0.65, 0.71, 0.80 | 0.63, 0.66, 0.84 |
| Read p99, ms | 1.5, 1.5, 1.5 | 1.2, 1.7, 1.6 |

The 91 ms is one stall during a memtable flush; see [average-group.md](average-group.md).

| 2,048 outstanding, 80% reads, 5 s per run, load average over 100 | One witness | None |
| --- | --- | --- |
| Thousand operations/s | 206, 465, 241 | 245, 420, 304 |
| CPU per operation, µs | 18.7, 17.2, 14.9 | 18.2, 16.2, 13.8 |

Other jobs decided the throughput in the second table, so only its CPU row says anything.

The witness process used 0.02 cores, 25 syncs a second and 60 MiB. Here it served one group; in a real
cluster about 50 share the process and its syncs.

Later runs at e551402 on idle 8-vCPU VMs added restarts and a second witness; see
[first-release.md](first-release.md#witnesses-and-exactly-once-writes). During a faulty rolling restart,
the median write p99 was 12.1 ms without a witness, 16.1 with one and 19.8 with two, and the ranges did not
overlap. That fits the quorum, since with one data member away a write waits for all four others or for the
hedge delay, then a fixed 4 ms ([hedging.md](hedging.md)), but the cause was not isolated. Median top throughput was 11% lower with one witness or
two, and the ranges overlapped.

## Decision

A witness adds 3 to 11% to the CPU per operation at the average load and 3 to 8% at the top. Its effect on
steady latency is smaller than the difference between runs, but it adds a third to the write p99 during
restarts. That is 4 ms against 80 s less unavailability per group and year, so one stays the default. A second
costs as much again and gains 4 s, so it does not.

Not tried: confirming reads with three of the six voters, which intersect every election quorum of four. It
would remove most of this cost, but needs its own argument for membership changes and recoveries.
