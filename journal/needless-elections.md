# Needless elections on a busy machine

The target is none in an hour. All runs were `bench --groups 3 --workload key-value --keys-per-group 10000`,
with 16 processes and the generator on 8 vCPUs and a shared disk. Builds, test suites and other benchmarks
ran on the same vCPUs. No run had a failed request or a violation.

| Run | Duration | Load average of the 32-vCPU VM | Needless changes of leader or term | Longest write stall |
| --- | --- | --- | --- | --- |
| Fixed election timeout of 300 ms | 60 min | 10 to 171, median 55 | 3, all in minute 49 | 1.3 s |
| With `SilenceTimeout`'s longer timeout after a near miss | 25 min | Not recorded | 3, in minutes 7, 8 and 15 | 1.6 s |
| With all later changes, including a leader that keeps its term while its quorum is slow; no burst of 61 JVMs was staged | 60 min | 23 to 243, median 102 | None; one in the warm-up | 0.4 s |

Builds and tests caused none. All six came within a minute after 61 more JVMs had been started at once on
those 8 vCPUs, by `benchmarks/leader-spread.sh`. In four, the leader's own log shows that its core had
not run for longer than the election timeout. In the other two, a leader stepped down because no quorum
answered.

Followers cannot tell such a leader from a paused one, for which the target is a stall of at most 500 ms.
A timeout that outlasts these stalls would miss that target, so the default stays, and
`timing.election_timeout` is the trade-off. The longer timeout after a near miss did not prevent the first
election of a burst. Slowing the core's timers while its process is starved came after these runs, and was
not measured in this way.

## Under a bulk load

The bulk load of the [full-size run](full-size-run.md) caused about 1,000 elections, whose logs were not examined. Three groups
behind rate-limited proxies on a few vCPUs reproduced the effect. Most step-downs were `no quorum answers`, and often the
same member was elected again within 300 ms. Two causes were found:

- A follower answered entries only after their sync, and a heartbeat could wait behind 8 MiB of them. It now answers when
  a message arrives and an earlier one has been unanswered for a heartbeat interval.
- The leader stepped down after 300 ms without a quorum. That does not speed up the replacement of a paused or cut-off leader,
  since its followers time out by themselves. It now keeps its term for 1.2 s.

| Option | Result |
| --- | --- |
| Appends of 128 KiB and the [commit throttle](follower-lag.md) alone | 5 step-downs against 2 before, one run each. The guess that message size was the cause was wrong. |
| Keep serving during the 1.2 s | No step-down in two runs, but a scripted trace failed: a zombie in a minority still accepted requests. The session now ends after 300 ms, as before. |
| 1.2 s also when nobody answers | Not built: the heartbeats of a leader that cannot receive would prevent its replacement for that long. |
| Two more heartbeats when nobody answers | Such a leader was replaced after 413 to 520 ms in 25 simulated runs, against 313 to 420. The target is 500. |
| **One more heartbeat** | Chosen. [first-release.md](first-release.md#bulk-load-on-slow-links) has the result. |
| A second connection for heartbeats, or an adaptive window | Not built: every append already counts as a heartbeat, and now gets an answer. |

The two fixes were measured only together. With both, the longest write stall of `leader-pause` was 401 ms (468 before) and that of
`leader-partition` 439 ms (473), in one run each on a saturated VM.

The price: a leader that loses its quorum but still reaches so many followers that the rest cannot elect another is replaced
after 1.2 s instead of 0.3. Of the 11 step-downs that remained, 7 followed another member's election and 4 were `no quorum answers`.
Those runs had 3 to 83 stalls of a core of over 300 ms each, and all their proxies shared one JVM.
