# The core thread

## Design

One Netty event loop owns the core and the peer connections, so a message reaches the core without a
thread hand-off. The flush runs [at the end of the loop's iteration](#the-flush-starved-the-sockets), after its other
work: when idle, each message is flushed at once, and when busy, batches form by themselves. The
deadline timer is re-armed whenever the deadline changes. At first that was done only for an earlier
one; [average-group.md](average-group.md) has the reason, and later measurements.

## Where its time goes

One group of five and a witness on loopback, on a 32-core VM that other jobs kept at a load average
of 20 to 90. CPU time is from `/proc/PID/task/*/schedstat`, shares from `perf`. Each row is one run.

| Load | Leader's core thread | A follower's | Whole group |
| --- | --- | --- | --- |
| None, 15 s after the start | 33 millicores, 50 wake-ups/s | 19 millicores, 36 wake-ups/s | about 0.19 cores, from 4 of the 6 processes |
| 150 writes/s and 625 reads/s | 322 millicores, 1,880 wake-ups/s | 118 to 143 millicores | 1.8 cores, 0.3 of them the JIT compiler |
| 87,000 writes/s of 1 KiB, volumes on tmpfs | 436 millicores | 252 millicores | not measured |

The target for the second row is 0.3 cores, and it is missed by far. The guess was a hot spot in the
transport or the driver. There is none: a follower makes one `epoll_pwait2`, one `recvfrom` and one
`writev` per message, no Java method has more than 1.5% of the samples, and 55 to 59% are in the
kernel, mostly waking and switching threads. A wake-up costs about 170 µs here, against the 10 to
30 µs expected of a loopback message. Nothing was changed. What remains is to wake less often: each
read outside a batch costs a confirmation round with three followers.

## The flush starved the sockets

A rolling restart at 5,000 writes/s and 20,000 reads/s had a write p99 of 8.3 to 9.6 ms against a target of 8. Of the 650 to 1,200
writes over 7.5 ms in a typical run, about 300 were at the two handovers, and a quarter overlapped a G1 pause in some process. The rest came in
bursts of 10 to 20 ms. G1 was the first guess, and wrong. Idle 32-vCPU AMD EPYC VMs, one per series, with the variants in turn:
`bench --scenario rolling-restart-hot --workload key-value --keys-per-group 10000 --preload --warm-up 5s --duration 6s`.

| Series | Variant | Write p99, ms |
| --- | --- | --- |
| 1 | Unchanged | 8.1, 8.1 |
| 1 | A young generation of 200 MiB | 9.3, 9.4 |
| 1 | Volumes on tmpfs | 6.2, 8.3 |
| 1 | One collector thread and `MaxTenuringThreshold=1` | 7.9, 7.9 |
| 1 | Eight malloc arenas | 8.4, 8.4 |
| 2 | Unchanged | 10.3*, 7.7, 7.9 |
| 2 | One collector thread | 10.9*, 8.6, 8.0 |
| 2 | `MaxTenuringThreshold=1` | 8.1, 7.5, 8.2 |
| 2 | Transparent huge pages, at 13 MiB more per process | 7.2, 7.5, 7.6 |
| 2 | Generational Shenandoah | 8.8, 8.8, 9.6 |
| 2 | C1 only | 22, 17, 27 |
| 3 | Unchanged: the flush is an ordinary task | 10.2, 9.2, 7.5, 8.7 |
| 3 | The flush is a scheduled task with no delay | 6.5, 7.1, 7.2 |
| 3 | **The flush is a tail task of the iteration** (chosen) | 6.8, 6.5, 6.5 |

\* The vCPUs waited 20 s or more for the host.

C1 only was meant to show the cost of C2's threads. Instead its bursts also came before the first restart, which suggested a queue that is unstable
when code is slow. Netty reads its sockets only when its task queue is empty. A flush sends to three or four followers, and at this rate
another read usually arrives meanwhile and queues the next flush. So the leader would keep sending rounds, and read no acknowledgement. That
explanation is from the code and from series 3; the loop was not traced.

The cost was measured together with [the client's changes](overload.md#a-shorter-queue), alternately. Top writes were 133, 166 and 192 thousand/s before
and 143, 162 and 171 after; top reads were 2,046, 2,094 and 2,147 before and 2,119, 2,241 and 2,218 after.

A later check of what this costs elsewhere alternated 0238234 with 4b697f2, on two VMs. The first VM suggested a loss, but the new build's vCPUs
waited 144 and 164 s for the host in its last two runs, against at most 83 s for the old one. The second VM, with waits of at most 26 s, showed none.

| | VM | Before | After |
| --- | --- | --- | --- |
| Thousand writes/s | 1 | 94, 133, 163 | 156, 123, 153 |
| Thousand reads/s | 1 | 1,973, 1,242, 2,182 | 1,615, 1,986, 2,118 |
| The mix, thousand operations/s | 1 | 437, 552, 718 | 477, 393, 373 |
| | 2 | 488, 576, 539, 594, 580 | 585, 622, 536, 677, 437 |
| Rolling restart of an average group: write p99, ms | 1 | 10, 19, 9.4 | 11, 24, 18 |
| | 2 | 9.7, 8.5, 9.0, 7.7, 9.3 | 9.4, 10.3, 8.4, 9.2, 8.8 |
| Its longest stall, ms | 1 | 25, 30, 21 | 35, 43, 101 |
| | 2 | 33, 33, 15, 26, 30 | 24, 29, 21, 25, 18 |
| Stall when the leader is killed, ms | 1 | 76, 92, 54 | 69, 73, 82 |

## Failover

The leader was killed with SIGKILL four times in each of two runs, with volumes on tmpfs. In the
second run a probe sent a write to every survivor as soon as the leader's socket closed.

| Step, ms | No traffic, load average 90 | 150 writes/s and 625 reads/s, load average 50 |
| --- | --- | --- |
| From the signal until the kernel has closed the leader's sockets | 36 to 74 | 23 to 35 |
| Until a follower has won its pre-vote | 23 to 41 | 17 to 27 |
| The election | 16 to 35 | 6 to 14 |
| Until the probe's write is acknowledged | | 34 to 42 |
| In all | | 83 to 118 |

The first step passes before any peer can know. The guess for the others was class loading on a path
that runs for the first time, but a trace of the new leader showed none for the election: the AOT
cache holds those classes. In the second run, the slowest write of the load generator took 140 to
203 ms per failure; the difference from the probe was not traced. `bench --scenario leader-kill`
reported longest write stalls of 669 ms (on disk) and 510 ms (tmpfs) while the load average was
between 28 and 75. The target is 100 ms. Nothing was measured on a quiet machine.
