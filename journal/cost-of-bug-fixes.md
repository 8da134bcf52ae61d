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

A command without a key now waits for the connection's earlier ones, so each change of channel costs a commit. A namespace has one slot, and is not affected. Batching consecutive messages for one group is left to try.
