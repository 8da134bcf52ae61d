# The CPU time of a start

## Problem

A follower used 3 CPU seconds in its first 20 s in an idle group, and 6 at the average load. In a roll, leaders on the same
machine wait for that CPU time. `benchmarks/group-cost.py idle-start loaded-start` measures it.

## Profile

The synthetic leader warm-up of 0.1.0 was 1.1 s of the idle figure and 1.9 s of the loaded one. Unless stated, it is disabled here.
Of the other 1.7 s, C1 had 0.55, the core thread 0.45, creating the JVM and the main thread 0.35, and C2 0.1. RocksDB's open was about 1%.

- C1 compiled 2,700 methods, a quarter of them in `java.lang.invoke` and the class file library. JDK 25's AOT cache does not link
  records' `equals` and `hashCode`, or pattern switches. Until C2 has compiled their callers, records' two methods alone took 4% of a loaded group's samples.
- The training JVM also ran the load generator, so Netty's profiles included the client's handlers. By `compilationPolicy.cpp`,
  a method whose trained C2 code depends on a class that is never initialized stays in C1 code for 50,000 calls. One that the training
  only inlined is interpreted for 20,000.
- With TLS, no TLS class was in the cache. Netty also ran PBKDF2 four times with 10,000 iterations, for key stores that exist only
  in memory, and parsed the JDK's authorities: 0.2 s on the main thread, and more in C2.

## Each change

Eight groups ran side by side on 4 vCPUs each of an idle AMD EPYC VM, with one disk; twice, in opposite orders. Each row adds
to the one before. Neighbors raise all figures, and differences under about 0.15 s or 0.05 cores are noise.

| Change | Idle start, CPU s | Loaded start, CPU s | Warm group, cores |
| --- | --- | --- | --- |
| 0.1.0 | 1.60, 1.70 | 4.64, 5.33 | 0.79, 0.92 |
| Before these changes (693c694) | 1.64, 1.94 | 4.90, 4.55 | 0.85, 0.88 |
| `Desugarer` replaces those call sites in the image's jars | 1.52, 1.77 | 4.69, 4.47 | 0.76, 0.85 |
| [Reused buffers](average-group.md#third-round) for consensus frames | 1.59, 1.70 | 4.03, 4.25 | 0.67, 0.78 |
| One linked downcall; Netty loads no JFR classes and lists no interfaces | 1.33, 1.65 | 4.17, 4.07 | 0.74, 0.80 |
| The training's generator has its own JVM | 1.47, 1.61 | 4.04, 4.03 | 0.62, 0.72 |
| The training includes a start with TLS | 1.45, 1.47 | 3.93, 4.15 | 0.65, 0.70 |

Hand-written `equals` and `hashCode` would avoid a build step, but only for the records that somebody remembers, and not for switches.
The rewritten classes are verified at build time. Acceptance tests run them; unit tests run the originals.

JVM options, in the same way, one run each:

| Option | Idle | Loaded | Warm | Verdict |
| --- | --- | --- | --- | --- |
| None | 1.59 | 4.44 | 0.70 | |
| `Tier0ProfileDelayFactor=1`, `Tier2ProfileDelayFactor=50`; also in all rows below | 1.64 | 4.47 | 0.65 | Chosen |
| C1's default inlining | 1.62 | 4.36 | 0.65 | No gain |
| Transparent huge pages | 1.58 | 4.44 | 0.62 | 10 MiB more |
| 32 times the thresholds for packages that only a start uses | 1.76 | 4.45 | 0.64 | C1 took longer, not shorter |
| `Tier2InvokeNotifyFreqLog=12` | 1.73 | 5.03 | 0.64 | Worse |
| `FreqInlineSize=325` | 1.62 | 4.92 | 0.71 | Worse |
| C1 only | 1.45 | 4.24 | 0.92 | Worse when warm |

We expected most from compiling later, since C1 is the largest part. But interpreting costs nearly as much. At
`Tier0InvokeNotifyFreqLog` 9 and 11, C1 fell from 0.52 s to 0.37 and 0.17, and the core thread rose from 0.63 to 0.93 and 1.04 (a busy VM, once).
At 8, their sum fell by 0.03 to 0.08 s in three runs. That was not adopted, since a cold leader would interpret twice as many requests.

The DNS cache's properties and Netty's annotation proxies moved off the main thread, and settings are looked up without the TOML parser. Those
were about 50 ms in a profile, and were not timed by themselves. Nor were the two TLS changes.

## Result

Three alternating runs on 4 vCPUs (6 and tmpfs under load), beside other groups. This build had neither health pings
nor shadow execution.

| | 0.1.0 | With all changes |
| --- | --- | --- |
| Idle, CPU s | 2.10, 1.69, 1.70 | 1.52, 1.51, 1.56 |
| Exec to proven, ms | 755, 527, 558 | 466, 471, 508 |
| Loaded, CPU s | 4.78, 3.88, 4.06 | 4.19, 3.43, 3.68 |
| Exec to proven, ms | 491, 429, 473 | 478, 394, 391 |
| Idle with TLS, CPU s | 3.73, 3.35, 3.11 | 2.47, 2.30, 2.40 |
| Exec to proven, ms | 1,333, 1,232, 1,088 | 796, 764, 786 |
| Idle with the synthetic warm-up, CPU s | 2.95, 2.85, 2.69 | 3.08, 2.69, 2.82 |
| Loaded with it, CPU s | 6.76, 5.61, 6.00 | Not run |

Both features then took part of the gain back. With default settings, side by side on a busy VM, an idle start took 2.36, 2.15 and 2.24 s against 0.1.0's 3.08,
2.92 and 3.00; the core thread had risen to 0.88 s. Under load, the first member to restart became the standby, and took 9.3 and 10.9 s
against 6.4 and 8.5. The second and third took 5.7 and 6.0 s against 7.3 and 7.6.

## Rejected: no read rounds for a young follower

The leader asked a follower last for 20 s after it had connected. That follower's loaded start fell from 4.19, 3.43 and 3.68 s to 3.26, 3.03 and 3.13.
But the group's read p99 rose from 5.6, 4.4 and 4.8 ms to 5.9, 5.2 and 5.0, and the work only moves to another follower. The others were
themselves only seconds old, so a warm group might differ.

## Left to try

Linking the first downcall takes 60 ms, and so does the TOML parser. With TLS, the P-256 tables take 80 ms and much of C2's time, for a key share that peers never choose.

## All runs beside 0.1.0

A restarted follower's first 20 s, from `benchmarks/group-cost.py idle-start loaded-start`. The first three rows ran side by side on
a busy VM, with health pings and shadow execution. The last three ran on part of an AMD EPYC VM, with a build that had neither.

| | CPU seconds | 0.1.0 | Exec to proven, ms | 0.1.0 |
| --- | --- | --- | --- | --- |
| Idle, default settings. Target 1.5: **missed** | 2.4, 2.2, 2.2 | 3.1, 2.9, 3.0 | | |
| Average load, default settings | 5.7, 6.0 | 7.3, 7.6 | | |
| The same for the first member of a roll, which becomes the standby | 9.3, 10.9 | 6.4, 8.5 | | |
| Idle | 1.5, 1.5, 1.6 | 2.1, 1.7, 1.7 | 466, 471, 508 | 755, 527, 558 |
| Idle, with TLS | 2.5, 2.3, 2.4 | 3.7, 3.4, 3.1 | 796, 764, 786 | 1,333, 1,232, 1,088 |
| Average load, on tmpfs | 4.2, 3.4, 3.7 | 4.8, 3.9, 4.1 | 478, 394, 391 | 491, 429, 473 |
