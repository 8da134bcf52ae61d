# What the fixes after 0.3.0 cost

0b347471 and 7265b41c, both native, alternately on one VM with 32 AMD EPYC vCPUs. Its host was contended: the vCPUs waited 183 to 323 s in each run of 0b347471, and 101 to 240 s in each of 7265b41c, of about 70 s.
So only the last row shows a change. No run had a violation, and no roll a failed request.

| Each run | 0b347471 | 7265b41c |
| --- | --- | --- |
| 24-group roll of 20 s: worst group's write p99, ms | 295, 140, 205 | 47, 36, 80 |
| The same: cores per group | 0.56, 0.64, 0.62 | 0.67, 0.70, 0.68 |
| Java client, 512 requests in flight, 80% reads: thousands a second | 177, 109, 202 | 60, 109, 161 |
| The same: server CPU time per request, µs | 60, 65, 53 | 81, 67, 63 |
| Gateway, 50 connections, 200 B: `SET`, thousands a second | 16, 16, 17 | 7, 11, 17 |
| The same: `GET` | 45, 44, 38 | 18, 48, 46 |
| The same with pipelines of 16: `SET` | 133, 131, 124 | 63, 152, 134 |
| The same: `GET` | 452, 467, 490 | 299, 515, 490 |
| Gateway, 8 connections, 200 KB: `SET`s a second | 624, 600, 571 | 409, 667, 697 |
| The same: `GET` | 3,713, 4,190, 3,827 | 3,472, 3,927, 4,310 |
| Gateway, one connection that pipelines `PUBLISH` to 1,000 channels, a second | 34,483, 42,857, 41,667 | **709, 810, 880** |

The gateway's rows are `redis-benchmark` against `cluster up --groups 2`. No fix aimed at the roll's p99, so its fall probably reflects the host.
The cores per group and the CPU time per request were higher in all three pairs. That needs a repeat on a quiet host.

A command without a key now waits for the connection's earlier ones, so each change of channel costs a commit. A namespace has one slot, and is not affected. Consecutive messages for one group have since been [batched](bugs/publish-pipeline-outlasts-stop.md).

## The fixes of the outages

159547a5 and e76cbc03, both native, alternately on the same kind of VM. The vCPUs waited 98, 10 and 45 s in the runs of 159547a5, and under 14 s in each of e76cbc03. No run had a violation or a failed request, and no row shows a change beyond its spread.

| Each run | 159547a5 | e76cbc03 |
| --- | --- | --- |
| 24-group roll of 15 s: worst group's write p99, ms | 25, 15, 21 | 16, 16, 17 |
| The same: cores per group | 0.68, 0.68, 0.70 | 0.69, 0.71, 0.70 |
| Java client, 512 requests in flight, 80% reads: thousands a second | 209, 203, 176 | 193, 196, 207 |
| The same: server CPU time per request, µs | 55, 55, 61 | 57, 56, 54 |
| `benchmarks/cold-restart.py`: seconds until all 16 groups serve | Not run | 3.2, 3.2, 3.1 |

In that restart, the DNS records came after 2.2 s, the volumes were at least 60% full, and none of about 24,000 writes was lost. On d257bcdd, three of its 16 groups waited for good: their leaders had demoted a member that was killed some milliseconds earlier.
