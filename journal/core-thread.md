# The core thread

## Design

One Netty event loop owns the core and the peer connections, so a message reaches the core without a
thread hand-off. The first event of a loop iteration queues the flush behind the iteration's other
work: when idle, each message is flushed at once, and when busy, batches form by themselves. The
deadline timer is re-armed only for an earlier deadline, because a follower's deadline moves with
every message.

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

## Failover

The leader was killed with SIGKILL four times, without load, with volumes on tmpfs and a load
average of about 90.

| Step | ms |
| --- | --- |
| From the signal until the kernel has closed the leader's sockets | 36 to 74 |
| From then until a follower has won its pre-vote | 23 to 41 |
| The election | 16 to 35 |

The first step is the largest, and passes before any peer can know. The guess for the
others was class loading on a path that runs for the first time; a trace of the new leader showed no
class loaded for the election, since the AOT cache holds them. They were not measured on a quiet
machine. Under load on the same busy machine, `bench --scenario leader-kill` reported a longest write
stall of 669 ms, against a target of 100 ms, in a run whose median write took 26 ms.
