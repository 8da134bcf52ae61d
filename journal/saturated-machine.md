# Many groups on a saturated machine

## Problem

A rolling restart of 24 groups on 32 cores should keep the worst group's write p99 at 50 ms, and 60 groups should not collapse.
[docs/performance.md](figures-one-machine.md#many-groups-on-one-machine) has the results. Both targets are missed.

The work used a quarter of each case on three 8-vCPU AMD EPYC VMs, whose hosts were busy:

| Case | Command |
| --- | --- |
| Roll | `bench --groups 6 --scenario rolling-restart --warm-up 20s --duration 25s` |
| Steady | `bench --groups 15 --warm-up 10s --duration 20s` |

At the start, main was far worse than 0.1.0 in both.

## Roofline

A warm group under `orders` takes 0.7 cores, so 24 leave 15 of 32. At about 4 CPU seconds for a start, that pays for four restarts a second. The scenario
restarts a member one second after its group is healthy, or about twelve a second. It therefore saturates the machine, and a cheaper start only makes more restarts.
A runnable thread then waits six to eight times as long as it runs, and a young collection takes 30 to 45 ms on average. That pause alone nearly fills the target.

Sixty warm groups need 42 cores without batching. But no JVM gets warm within the run. Of 8 cores in the roll, the compilers took 2.3, the core threads 1.7,
and the log writers only 0.4. A core thread already ran for 0.5 ms per wake-up. Its profile was flat, except that sending health pings had 10%.

## Each change

Each figure is one run, and runs of one build differ by up to a factor of two. Each row adds to the one before, unless it names another.

| Build | Roll: worst p99, ms | Steady: failed requests | Steady: median write, ms |
| --- | --- | --- | --- |
| 0.1.0 | 545, 295, 365, 377 | 2,475, 0 | 172, 82 |
| Main | 1,004 | 25,127 | 2,556 |
| A: thresholds and timeouts scale with the wait for a CPU | 1,696 | 18,301 | 1,507 |
| A, and no mirroring | | 2,249 | 522 |
| A, one read round, and one or two entries in flight | 807, 1,180 | | |
| A, and both of those | 1,630, 1,008 | 12,007 | 758 |
| B: A, two entries, sparse mirroring and pings, and a kept standby | 954, 745 | 1,011, 573 | 332, 260 |
| `Tier4LoadFeedback=1`, `Tier3DelayOn=1` and `Tier3DelayOff=0` | 348 | 91 | 203 |
| **C: a backlog moves no connection to a worker loop** | 733, 733 | 0 | 236 |

The counts of events are clearer than the latencies.

- Main logged 17 handovers or elections for a "degraded" leader in the steady case, and 10 in the roll. With A there were none. A follower on a saturated
  machine answers quickly only because it needs little CPU time, and each successor was colder than its predecessor.
- With A, the 15 groups named 145 standbys, and each then compiled the request path. With B they named 15 or 16.
- Client loops took 0.4 cores in the roll before C. A cold, descheduled loop had looked like a heavy load, and each move pauses the connection. The latency shows no gain from C.
- Batching cut the log writers from 0.35 to 0.24 cores in the roll. It did not help the steady case. At top throughput, four groups went from 144,000 to 178,000
  operations/s, in a run that also used only one worker loop. With 256 requests outstanding per group, one entry in flight gave 46,000 against 69,000, hence two.
- The JIT options cost one hot group nothing after 25 s: 304,000 operations/s against 298,000.

The signal is the run-queue time in `/proc/thread-self/schedstat`. It misses time that a hypervisor steals.

## Rejected

| Variant | Roll: worst p99, ms | Steady: failed requests | Why |
| --- | --- | --- | --- |
| Main; each event loop pauses between polls, for four times its wait | 3,080 | 43,589 | Our first guess. Waiting for a CPU already forms those batches. |
| Main; a fixed interval of 5 ms | 1,147 | 24,337 | |
| Main; C2 in `SCHED_IDLE`, C1, HTTP and the shadow at a lower priority, short slices for requests | 4,080 | 73,279 | Stalls of seconds |
| A with both; C2 at nice 0 | 901 | | No gain |
| A with batching (steady: with both); C1 only | 696 | 4,078 | A warm group would pay for ever |
| B; the serial collector | 803 | | No gain |
| C; the first 1,500 requests are always mirrored densely | 942, 500 | | No gain |
| B, then C, with a young generation of 64 MiB | 487, 350 | 4,857 | A third of the pauses, and the best lead. But it costs every process 48 MiB. |

## Left

0.1.0 ran a synthetic leader in every process after its start, so any successor was compiled. That is the likeliest reason why it still does better here;
it was not tested. The slowest writes follow handovers. A JDK whose AOT cache holds compiled code would remove most of the compilers' share.

At full size the roll's logs still had the word "degraded" 21 times, so the scaled threshold does not stop every such change of leader.

With 60 groups on 32 cores, both builds answered only 8,400 to 8,900 of 46,500 requests/s, which is fewer than 15 groups on 8 cores. The generator sends from one thread,
which gets the same share of a CPU as each of several hundred others. It may be the limit, and was not measured. Check that first.
