# Tail latency, request by request

## Problem

On an idle 32-vCPU AMD EPYC VM, a steady group had a write p99 of 4 to 6 ms and a read p99 of about 4 ms, with a floor
under 1 ms. A rolling restart had 10 ms. etcd had the same read p99, so the load generator was the first suspect.

Unless stated, figures are from such a VM, in ms, with `bench --workload key-value --keys-per-group 10000 --preload
--warm-up 5s --duration 6s`. No history had a violation.

## Method

A throwaway patch wrote each request's scheduled, send and answer time, while `perf record -k mono` recorded
`sched_switch` and `sched_waking`. A script started at the answer and followed each thread back to the thread that woke
it. That gives every hop's time on a CPU, in a run queue (and behind which thread), or waiting for the disk, without a
change in the server. It follows the wrong request where two share a wake-up, which hides part of a write's sync.
Tracing added up to 0.25 ms to a read.

## Causes

Steady, before the changes; mean µs in one run. Slow means between the 97th and 99.5th percentile.

| Time on the request's path | Median read | Slow read | Slow write |
| --- | --- | --- | --- |
| Runnable behind a replica's compiler | Under 53 | 805 | 682 |
| Runnable behind the generator's compiler | Under 53 | 408 | Under 83 |
| Runnable until an idle vCPU ran it: a slow wake-up, or a late migration | 127 | 619 | 388 |
| Runnable behind another replica's core or log writer | 78 | 327 | 562 |
| Core threads running | 259 | 503 | 552 |
| A worker loop running | 75 | 102 | 129 |
| G1 | Under 53 | 120 | Under 83 |
| Another request's chain, so unknown | 81 | 443 | 1,019 |
| Total, with the smaller parts | 869 | 3,918 | 4,305 |

**Over half of a slow read is spent in run queues, on a machine that is 95% idle.** The typical slow request waits once,
for 2 to 4 ms, which is a time slice. About ten vCPUs did nearly all the work, and the others slept. This VM's kernel
is started with `sched_vcpu_pack=15`, which by its name places wake-ups on few vCPUs; we did not read its source or change
it. On 8 vCPUs of a busy VM of the same kind, one traced run had a higher median read (1.1) and half the p99 (2.4).

Wrong guesses: G1 is only 3% of a slow read. ZGC, the history writer, heap trimming and
segment rolls were not among the twelve largest parts. The generator's lag had a p99 of 0.4.

The traces also showed:

- The preload had moved the connections to worker loops, where they stayed for the whole measurement.
- The first measured requests took 6 to 9 ms, because the generator ran its measuring code for the first time.
- During a rolling restart on 8 vCPUs, about half of the slow requests queued behind a status poll. Every 20 ms
  it opened a connection to each process, whose core thread decoded the HTTP request in cold code.
- A core thread that runs for over 5 ms without a break is nearly always interpreting, in a JVM that is under 2 s old.
  Such a voter is no spare, so every delay of one of the other three followers is a slow request.
- At 5,000 writes/s and 20,000 reads/s, G1 stops the leader for 3 to 6 ms every 250 to 500 ms (8 vCPUs of a busy VM). That is
  over 1% of the time, so there it is part of the p99. Nothing was changed.

## Changes

1. Connections return to the core's loop 2 s after a burst, not 10 s. HTTP has its own event loop. A wait for a restarted
   member polls that member, and the whole group only every second; etcd's driver also polls only the starting member.
   The generator measures its warm-up and discards it. These four were measured only together.
2. C2 compiles the methods of the AOT training after 16,384 calls, not 2,048 ([jvm-options.md](jvm-options.md)).

The builds ran in turn. The runs marked * fell in a minute in which the vCPUs waited two minutes for the host.

| | Before | 1 | 1 and 2 |
| --- | --- | --- | --- |
| Steady: write p99 | 5.2, 5.7, 5.8 | 10.7*, 4.5, 5.5 | 10.2*, 5.6, 5.3 |
| Slowest write | 10, 16, 9 | 14*, 6, 7 | 15*, 9, 7 |
| Read p50 | 0.82, 0.91, 1.15 | 1.63*, 0.71, 0.85 | 1.96*, 0.87, 0.89 |
| Read p99 | 3.9, 4.4, 4.5 | 7.1*, 3.4, 3.8 | 7.3*, 3.8, 4.0 |
| Mean MiB | 101, 101, 97 | 102, 102, 99 | 90, 87, 90 |
| Rolling restart: write p99 | 30*, 9.8, 10.0 | 9.4, 11.5, 8.6 | 9.6, 8.2, 7.4 |
| Read p99 | 20*, 7.2, 6.9 | 6.3, 6.9, 6.4 | 7.2, 6.1, 5.6 |
| Cores | 3.2*, 2.6, 2.6 | 2.7, 3.0, 2.9 | 2.5, 2.4, 2.4 |

Change 1 takes about 0.2 off a read after a burst. Its gain in a rolling restart is within the noise, although the traces had
promised more. Change 2 helps the restart. It costs a steady group a little between its 10th and 80th second,
since code stays longer in C1.

## Scheduling the compilers: little gain

In a C program on one vCPU, a chain of seven wake-ups beside a busy loop had these p99s:

| Busy loop | Waking threads | p99 |
| --- | --- | --- |
| Default | Default | 4.3 |
| Default | Slice of 0.1 or 0.5 ms | 3.9, 4.3 |
| Slice of 0.1 ms; `SCHED_BATCH` | Default | 3.9; 4.4 |
| Nice 5; nice 10 (both with a slice of 0.1 ms) | Default | 3.3; 1.0 |
| Nice 19; `SCHED_IDLE` | Default | 0.43; 0.44 |

So nice 19 was expected to remove the largest cause. A preloaded library applied each variant to every JVM, the
generator's too:

| Compilers | Steady write p99 | Steady read p99 | Rolling restart: write p99 |
| --- | --- | --- | --- |
| Unchanged | 6.1, 4.2 | 4.0, 3.7 | 12.7, 9.2 |
| C2 at nice 19 | 5.0, 4.2 | 4.0, 3.6 | 8.5, 8.3 |
| C1 and C2 at nice 19 | 5.1, 4.0 | 3.3, 3.5 | 9.6, 8.5 |
| Both confined to half of the vCPUs | 5.3, 4.6 | 4.2, 4.0 | 9.2, 9.1 |
| Both confined and at nice 19 | 4.8 | 3.3 | 8.6 |

A p99 of 6 s is the 37th slowest read. Flushes, other replicas' threads and slow vCPU wake-ups apparently supply that many by
themselves. None of these variants was adopted: nice 19 would starve the compilers on a saturated machine, and an
unprivileged process cannot undo it. C2 runs at nice 10 for [another reason](site-handovers.md).

## Afterwards

In the [comparison with etcd](first-release.md#all-events-against-etcd), on another VM and with other changes of the same day, the faulty
rolling restart's write p99 fell from 10.3–11.9 to 8.2–10.4. The hot one's did not improve: 7.7–8.9 before, 8.3–9.6 after.
The steady write p99 **rose** from 3.9–5.6 to 5.5–6.3, while etcd's fell from 4.3–5.2 to 3.9–4.2. The alternating runs above
show no such rise, and the later C2 was suspected. All of that day's changes were then compared with ece5fd6, alternately on one idle VM. The
differences are within the spread between runs:

| | Before | After |
| --- | --- | --- |
| Steady write p99 | 5.7, 4.6, 4.8 | 5.0, 4.8, 5.2 |
| Steady read p99 | 4.0, 3.5, 3.3 | 4.2, 3.4, 3.5 |
| Top writes, thousand/s | 117, 153, 158 | 153, 184, 146 |
| Top reads, thousand/s | 1,761, 2,048, 2,010 | 2,063, 1,997, 2,078 |

## After compilation

All of the above is from JVMs that were about 10 s old. With 90 s of warm-up for both systems, RejoinDB's write p99 fell from 5.4–5.9 to
2.8–3.6, its read p99 from 4.0–4.3 to 1.7–2.2, and its cores from 1.3 to 0.7–0.8. etcd's p99s stayed at 3.9–4.7 and 3.4–4.0. So the order of the
two depends on the JVMs' age, and the documentation reports both. The hot group's tail had [another cause](core-thread.md#the-flush-starved-the-sockets).
