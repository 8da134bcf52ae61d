# Warming up a leader before it leads

This design was replaced by the [warm standby](warm-standby.md).

All figures are from a 32-vCPU VM that other jobs shared. Unless stated, each is one run of
`bench --scenario rolling-restart --warm-up 5s --duration 1s` (five restarts) with volumes on tmpfs.
The load average is beside each, because it moved results as much as some of the changes did.

## Problem

A handover stalled writes for 90 to 220 ms and a leader kill for 300 to 500 ms, although the logs
showed the election taking 5 to 30 ms. A follower never runs the frontend, the commands, the write
executor or the leader's half of the core, so a new leader is cold however old its JVM is.

The first guess was class loading. `-Xlog:class+load,class+init` on a new leader refuted it: the AOT
cache had loaded all but one of the classes. It showed about 100 class *initializations* between the
election and the first write. The worst was `BigDecimal`, which a numeric `RJ.TXN` condition uses: its
static initializer computes 5^65536, in 23 ms of CPU time in an otherwise idle JVM. `perf` showed the
rest: the new leader's core thread was busy for 70 ms without a break, nearly a third of it inside the
JVM, resolving call sites and constants.

## Options

| Variant | Load average | Handovers | Write p99, ms | Longest stall, ms |
| --- | --- | --- | --- | --- |
| Start | 26 | 5 | 63 | 91 |
| The two changes in [handover.md](handover.md), and 3 s of AOT training instead of 1 s | 22 | 2 | 16 | 76 |
| That, and initializing every server class after the start, with `-XX:+AOTCompileEagerly` | 20 | 2 | 12 | 60 |
| That, and **requests through a group in memory** instead (chosen) | 11 | 2 | 4.4 | 32 |
| The chosen one with `-XX:Tier0ProfileDelayFactor=1` | 13 | 2 | 6.1 | 29 |

Eager compilation looked like the cheap answer: no fake traffic, and the AOT cache's profiles say what
to compile. But compiled code that has never run still resolves every call site at its first call, and
JDK classes stayed uninitialized. It also needs an experimental option, and initializing classes in
an arbitrary order can deadlock with another thread. It was a throwaway prototype.

A dry run of commands against the real store was considered and not built. It would cover neither the
frontend nor the core, and a mistake in it could reach real data.

`server.warmup` runs three cores and a witness on one event loop, with a real frontend on Netty's
in-process transport and a real RocksDB on its in-memory file system. It sends 280 rounds of seven
requests, enough for C1's threshold of 200 invocations, and hands over once near the end. It takes
1.1 to 1.6 s of wall time after each start. It does not cover TLS, the epoll accept path, or the move of
a connection to a worker loop. Its cost in CPU time and memory was not measured by itself.

`Tier0ProfileDelayFactor` keeps some methods from the training run in the interpreter for 100 times as
long. Setting it to 1 made no difference above the noise, so it stays.

## The hot group

At 5,000 writes/s and 20,000 reads/s, the warm-up (with that factor at 1) took the write p99 from 80 to
20 ms and the maximum from 137 to 57 ms, at load averages of 13 and 14. But the read p99 was 1.2 and
3.8 s, and read latency grew steadily between handovers, so it was no restart effect. Each batch of
reads that needed a worker went there alone, and a connection has one task at a time. At light
pipelining a batch is one or two reads, so a connection made about 1,000 scans a second. Ready batches
now travel together: the read p99 was 144 ms in the next run on tmpfs, at load average 44. A run on disk
just before, at load average 90 and with the 5 ms pause goal of that time, collapsed (read p99 9.8 s).

What is left is that warm means C1. A new hot leader is slower for about two seconds, until C2 has
compiled its request path and G1 has grown its heap. More rounds would make every start of every
replica pay for that. On an idle machine the effect later proved small: see [handover.md](handover.md).

## Everything together

The same command with volumes on the disk, alternately before these changes and after them. The later build
also has other work of the same hour, such as the default JIT thresholds and a longer pause goal.

| Run | Before: handovers, write p99, stall | After | Load average |
| --- | --- | --- | --- |
| 1 | 5, 36 ms, 75 ms | 2, 7.4 ms, 37 ms | 34, 38 |
| 2 | 1, 9.2 ms, 62 ms | 2, 8.2 ms, 35 ms | 32, 24 |
| 3 | 5, 39 ms, 79 ms | 2, 7.7 ms, 41 ms | 18, 26 |

With a single handover, the old build's p99 was nearly as good: most of the gain in p99 comes from moving
the leader less often, and the gain in the stall from the rest.
