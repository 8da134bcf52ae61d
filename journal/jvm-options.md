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
