# Needless elections on a busy machine

The target is none in an hour. Both runs were `bench --groups 3 --workload key-value --keys-per-group 10000`,
with 16 processes and the generator on 8 vCPUs and a shared disk. Builds, test suites and other benchmarks
ran on the same vCPUs. Neither run had a failed request or a violation.

| Run | Duration | Load average of the 32-vCPU VM | Needless changes of leader or term | Longest write stall |
| --- | --- | --- | --- | --- |
| Fixed election timeout of 300 ms | 60 min | 10 to 171, median 55 | 3, all in minute 49 | 1.3 s |
| With `SilenceTimeout`'s longer timeout after a near miss | 25 min | Not recorded | 3, in minutes 7, 8 and 15 | 1.6 s |

Builds and tests caused none. All six came within a minute after 61 more JVMs had been started at once on
those 8 vCPUs, by `benchmarks/leader-spread.sh`. In four, the leader's own log shows that its core had
not run for longer than the election timeout. In the other two, a leader stepped down because no quorum
answered.

Followers cannot tell such a leader from a paused one, for which the target is a stall of at most 500 ms.
A timeout that outlasts these stalls would miss that target, so the default stays, and
`timing.election_timeout` is the trade-off. The longer timeout after a near miss did not prevent the first
election of a burst. Slowing the core's timers while its process is starved came after these runs, and was
not measured in this way.
