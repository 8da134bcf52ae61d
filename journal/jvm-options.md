# JVM options and the AOT cache

One set of options must suit 2,000 nearly idle replicas that restart constantly, and one hot group.

All figures are from a 32-core VM shared with other builds and load tests, at a load average of 28 to
94, one run each unless stated. Pause times and latencies there mostly measure the scheduler of the
operating system. CPU time and memory are more reliable. The workload is `rejoindb bench` on one group for 20 s; memory is `Private_Dirty`.

## Collector

At an average group's load (150 writes/s, 625 reads/s), with default JIT thresholds:

| Collector | Follower / leader MiB | CPU s, five replicas | Pause p50 / max ms |
| --- | --- | --- | --- |
| G1 | 78–90 / 118 | 49 | 4.0 / 11 |
| Serial, 16 MiB young | 77–80 / 93 | 47 | 3.2 / 13 |
| ZGC, soft limit 48 MiB | 94–100 / 112 | 151 | 0.1 / 21 |
| Generational Shenandoah, soft limit 48 MiB | 106–114 / 165 | 70 | 0.2 / 0.6 |

ZGC had 13,510 safepoints. The likely cause is that the soft limit kept it collecting, so that row may be
unfair to it; no larger limit was tried. Shenandoah has by far the best pauses, but every replica was over
the 100 MiB target. It is the candidate if memory turns out to matter less than pauses.

At 5,000 writes/s and 20,000 reads/s of 1 KiB, on tmpfs, G1 kept up (pause p50 14 ms, max 45 ms, load
average 58) and Serial did not (33 ms and 109 ms, load average 70, failed requests). The leader grew to
836 MiB with G1 and 1,120 MiB with Serial; what holds that memory was not examined. G1 was chosen because
Serial can grow or clean its old generation only by a full collection, and a hot leader keeps up to 32 MiB
of log entries, besides its queues, on the heap.

One wrong guess: that a 5 ms pause goal alone would be good. On the busy machine G1 missed the goal and
collected 201 times where Serial with a 16 MiB young generation collected 30 times. Hence
`-XX:NewSize=16m`; its gain was not measured by itself.

## The compilers cost more than the collector

CPU seconds of the six processes of a group in their first 20 s at the average load, with G1:

| Option | C1 | C2 | Follower MiB |
| --- | --- | --- | --- |
| Defaults | 7.5 | 9.5 | 73–79 |
| Tier 4 thresholds × 40 (chosen at first) | 7.6 | 4.0 | 64–67 |
| The same, without the AOT cache's profiles | 7.9 | 0.6 | 66–71 |
| C1 only | 5.3 | 0 | 60–68 |

Without the profiles the core threads took 2.5 s more, which cancels most of that saving. C1 only is the
cheapest here, but gives up C2 for a hot group. What the higher thresholds cost a hot group in warm-up time
was not measured.

## Second round: the higher thresholds were a mistake

The table above counts only the compilers. `perf` then showed over half of an average group's CPU time in
Java code, with a flat profile in which even `ArrayList.isEmpty` had samples: nothing was inlined. The
request path never reached the higher thresholds. Four groups ran side by side on tmpfs at a load average of
117, with the `orders` workload, measured from second 75 to 95, once each:

| Option | Cores | A follower's core thread, millicores | Mean MiB | Read p50, ms |
| --- | --- | --- | --- | --- |
| Tier 4 thresholds × 40 | 1.82 | 186–221 | 78 | 2.2 |
| C1 only | 1.53 | 166–169 | 75 | 2.0 |
| C1 only, with transparent huge pages | 1.46 | 152–161 | 85 | 1.9 |
| Defaults (chosen) | 1.37, 0.14 of it still C2 | 126–133 | 89 | 1.5 |

The 5.5 CPU seconds that the higher thresholds save after a start are lost again in about 12 s of this.
Huge pages gain 5% for 10 MiB, and stay off.

C2's working memory explains most of the 11 MiB that the defaults cost. `-XX:TrimNativeHeapInterval` returns
it: a trim freed up to 15 MiB and took 0.3 to 3 ms, and the mean fell from 88 to 78 MiB. (That run also had
batched applies on the followers.)

After a burst at top throughput, an idle leader kept 1,041 MiB, because G1 shrinks only in a marking cycle.
45 s after `-XX:G1PeriodicGCInterval=30000` was set in the running process it had 329 MiB, and its followers
went from 167–179 to 132–152. The leader of a second group, without the option, went from 922 to 877.

## Second round: G1 against generational Shenandoah

One run each, on tmpfs, with default thresholds. Pauses are all safepoints of all six processes.

| | G1 | Shenandoah |
| --- | --- | --- |
| Average load, side by side, load average 85: cores | 1.26 | 1.56 |
| Follower / leader MiB | 76–82 / 113 | 128–130 / 171 |
| Pause p50 / max, ms | 3.0 / 12 | 0.2 / 2.6 |
| Write / read p99, ms | 9.7 / 8.3 | 10.0 / 9.9 |
| Top write throughput, one after the other, load average 131 and 144: writes/s | 119,000 | 132,000 |
| CPU µs per write | 93 | 89 |
| Mean MiB | 371 | 895 |

Shenandoah had a soft limit of 48 MiB at the average load and none at the top; G1's pause goal was 5 and
100 ms. The expected cost of Shenandoah's barriers at the top did not show. Its cost is at the other end:
three of its threads poll, 1,600 wake-ups a second and 0.04 cores in every process, and it needs 50 MiB more.
Longer polling intervals were not tried, since memory decides by itself.

G1 stays. At the average load it stops the leader for about 2 ms every 2 to 4 s, 0.1% of the time, which
shows at p99.9 but not at p99. In the last 110 s of a five-minute `key-value` run, the six processes had 62
pauses with a median of 2.2 ms and a maximum of 5.0 ms.

## Third round: less inlining

In its first 25 s a group spent 24 of 44 CPU seconds in the compilers, and every restart repeats a member's share.
Screening on the busy VM, in CPU seconds of the six processes after 25 s, one run each:

| Option | C1 | C2 |
| --- | --- | --- |
| Defaults | 7.2 | 16.4, unfinished |
| No replay of the AOT training | 7.8 | 17.6, unfinished |
| `InlineSmallCode=1000` | 6.5 | 12.7 |
| `FreqInlineSize=100` | 6.6 | 9.1 |
| Both, and `MaxInlineLevel=9` | 7.0 | 9.0 |
| That, and `C1MaxInlineLevel=2`, `C1MaxInlineSize=15` | 5.5 | 9.3 |
| `FreqInlineSize=60`, `InlineSmallCode=500`, `MaxInlineLevel=6` | 7.0 | 7.5 |

`FreqInlineSize` and the two C1 options were adopted. On an idle 32-vCPU VM the variants ran side by side on separate
vCPUs, on tmpfs, once each. The last column also had `InlineSmallCode=1000` and `MaxInlineLevel=9`.

| | Defaults | `FreqInlineSize=100` | And the C1 options |
| --- | --- | --- | --- |
| Average load: C1 / C2 seconds after 90 s | 7.2 / 26.9 | 7.3 / 16.4 | 5.8 / 15.6 |
| Cores from second 70 to 90 | 0.54 | 0.50 | 0.51 |
| Leader / follower MiB | 97 / 88 | 90 / 83 | 86 / 81 |
| Rolling restart on 4 vCPUs: cores | 3.0, 3.0 | 2.6, 2.6 | 2.6 |
| Its write p99, ms | 35, 28 | 30, 30 | 27 |
| Top writes on 10 vCPUs: thousand/s; CPU µs each | 112; 79.6 | 108; 80.9 | 108; 80.9 |
| Top reads: thousand/s; CPU µs each | 790; 3.2 | 412; 3.0 | 724; 3.3 |

The 412,000 was not explained; the server was mostly idle in that run. Two pairs of read runs on the busy VM had 3
and 5% more CPU time per read with the option. Transparent huge pages cost 13 MiB and gained nothing at the average load.
With C1 only, the rolling restart used 2.1 cores and had a p99 of 23 ms, but a hot group needs C2, and the choice cannot
be changed in a running JVM.

## Third round: scheduling

Beside two busy loops on three vCPUs, a group's write p99 was 16 ms. It was 11 ms with the loops at nice 10 or 19,
7.8 ms with them in `SCHED_IDLE`, and 6.1 ms without them. So we expected a gain from a lower priority for the compilers.
On the idle VM, in seconds 5 to 30, once each:

| | Write / read p99, ms |
| --- | --- |
| Unchanged | 4.3 / 3.5 |
| Compilers at nice 10 | 4.2 / 3.9 |
| A 0.3 ms scheduler slice for the request threads (`sched_setattr`) | 4.1 / 3.5 |
| Compilers in `SCHED_IDLE` | 3.5 / 2.4 |
| The load generator's compilers too | 2.8 / 1.9 |

Only `SCHED_IDLE` helps, and it was rejected: on a saturated machine code would stay interpreted, and a descheduled
compiler thread can hold up a safepoint or the one malloc arena. Nice 10 did not help the rolling restart above either
(p99 28.5 and 28.4 ms). The last row shows that a short benchmark also measures its own generator's compilation.

A young collection of the `orders` leader comes every 1.8 s and takes 2 to 4.6 ms. No allocation site has over 6% of
its 9 MB/s. One GC thread shortened the pause by about 0.6 ms, but a hot group needs two.

## Fourth round: C2 later

A method that C2 compiled in the AOT training starts in C1 code without profiling, and goes to C2 when that code first notifies
the JVM: after 2,048 calls. The start and the leader warm-up reach that in many methods that are never hot afterwards.

CPU seconds of the eleven JVMs that a `rolling-restart` run starts after its first six, from `perf`. One run each, in this
order, on tmpfs and 8 vCPUs of a VM that became busier; the last row shows by how much.

| Option | All threads | C2 | C1 | Core, user mode |
| --- | --- | --- | --- | --- |
| None | 47.9 | 16.4 | 8.2 | 6.6 |
| **`Tier2InvokeNotifyFreqLog=14`, `Tier2BackedgeNotifyFreqLog=17`** (chosen) | 37.5 | 5.2 | 7.9 | 7.4 |
| `Tier0InvokeNotifyFreqLog=5`, `Tier0ProfileDelayFactor=1` | 52.5 | 16.0 | 10.7 | 7.4 |
| Netty's pooled allocator | 51.6 | 15.4 | 8.8 | 8.2 |
| C1's default inlining | 51.3 | 14.4 | 10.7 | 7.2 |
| Transparent huge pages | 55.4 | 17.6 | 9.2 | 7.5 |
| C1 only | 42.9 | 0 | 10.7 | 9.3 |
| None | 58.6 | 18.4 | 9.5 | 8.3 |

The second round's mistake was to look only at the start. So three average groups then ran side by side, once, with the `orders`
workload. Cumulative CPU seconds of each:

| `Tier2InvokeNotifyFreqLog` | After 10 s | 20 s | 40 s | 80 s | 170 s | Of that, C2 |
| --- | --- | --- | --- | --- | --- | --- |
| 11, the default | 21.4 | 40.1 | 64.6 | 111 | 208 | 23.3 |
| 14 | 16.8 | 33.7 | 64.3 | 111 | 209 | 14.7 |
| 16 | 16.2 | 32.6 | 61.9 | 117 | 230 | 12.4 |

14 saves nothing in total. It moves work out of the seconds in which a restart competes with requests, and
[lowers that p99](tail-latency.md).

## AOT cache

The training run is a group of three and a witness in one JVM, through `init`, load, a leader's restart and
a cold restart. From exec to proven voter on an intact, nearly empty volume; five alternating runs each, load
average 37:

| Cache | Seconds | CPU s | MiB |
| --- | --- | --- | --- |
| None | 1.03–1.14 | 2.05–2.29 | 64–65 |
| Without class linking | 0.68–0.84 | 1.54–1.74 | 78–79 |
| With class linking (chosen) | 0.52–0.64 | 1.16–1.35 | 50–51 |

Class linking loads all the cached classes at start, the client's and the test bed's too, so it was expected
to cost memory. It had the lowest figure instead. Creating the cache adds about 15 s to each build.
