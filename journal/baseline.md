# The tag `baseline` at an average group's load

150 writes/s and 625 reads/s on a shared 32-vCPU AMD EPYC VM, with one virtual disk and loopback. Every
history was checked. [average-group.md](average-group.md) has the roofline and the changes.

`key-value` with 1 KiB values, on the disk, after 22 s at about 11,000 operations/s to compile the code.
Three alternating runs of 6 s:

| | `baseline` | 5158234 |
| --- | --- | --- |
| Cores | 0.83, 0.74, 0.91 | 0.80, 0.74, 0.86 |
| Wake-ups/s | 10,300, 8,800, 8,600 | 8,200, 7,500, 7,400 |
| Leader MiB | 252 | 133–135 |
| Follower MiB | 105–177 | 72–82 |
| Write p99, ms | 4.0, 3.3, 4.4 | 4.3, 3.1, 3.2 |
| Read p99, ms | 1.5, 2.2, 1.9 | 1.5, 1.5, 1.5 |

Memory has halved; CPU has fallen by 5% at most.

With `orders` on tmpfs, from second 55 to 70, side by side on saturated cores, `baseline` used 0.96, 0.87 and
0.63 cores and a mean of 112 MiB. A later commit, with the AOT cache and the leader warm-up, used 1.01, 1.01
and 0.92 cores and 88 to 97 MiB. So in its second minute the newer version used more CPU.

## Top throughput

The tag is 8804776. An idle 32 vCPU AMD EPYC VM; 100,000 uniform keys, 1 KiB values, `--concurrency 4096
--client-threads 8`, 3 to 5 s after a warm-up of 5 or 6 s. [hot-group.md](hot-group.md) has the changes.

| | `baseline` | 3822637 |
| --- | --- | --- |
| Thousand writes/s, alternating | 98, 106, 93 | 134, 159, 155 |
| CPU per write, µs | 100, 78, 82 | 71, 63, 64 |
| Thousand writes/s, on another such VM | 103, 100, 106 | |
| Million reads/s, on that VM | 1.51, 1.27, 1.79 | Not measured |
| CPU per read, µs | 3.4, 3.5, 3.1 | Not measured |
