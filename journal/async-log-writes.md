# Asynchronous log writes on the event loop

## Problem

At an average group's load, each entry wakes each log writer 3.3 times, and then its core again. The writers had a fifth of
the group's CPU time and a third of its context switches. Containers often forbid io_uring, but allow Linux native AIO.

## Options

A throw-away C program modeled the whole group: five processes with epoll, loopback TCP, three confirmations per read, and
a direct, synced 4 KiB write per entry and member, at 150 writes/s and 625 reads/s. Three alternating runs of 2 s on 8 vCPUs of an
idle AMD EPYC VM, with ext4 and no journal:

| Log write | Cores | Switches/s | Write p50, ms | Write p99, ms | Read p99, ms |
| --- | --- | --- | --- | --- | --- |
| A thread | 0.27, 0.24, 0.23 | 8,800 | 1.02, 0.89, 0.86 | 1.53, 1.37, 1.22 | 0.62, 0.56, 0.49 |
| AIO with `RWF_DSYNC` and an eventfd | 0.18, 0.20, 0.18 | 5,650 | 0.75, 0.81, 0.81 | 1.25, 1.20, 1.24 | 0.55, 0.63, 0.55 |

AIO's figures leave out the kernel worker that runs its sync. Side by side on a busy VM, once, the thread used 0.300 cores; with the
writer sending the acknowledgement itself 0.299; without epoll timeouts 0.292; with AIO 0.233; and without a disk 0.163.

Commit de396d2 adds AIO to the server behind `-Drejoindb.aio=true`, with the thread for segment rolls, large batches and
backlogs. Commit 6d8f709 removes it. It never ran the fault tests. Two runs, each beside seven other groups on one disk:

| | Thread | AIO |
| --- | --- | --- |
| Cores | 0.65, 0.70 | 0.78, 0.68 |
| Of those, core threads and log writers | 0.55, 0.61 | 0.60, 0.56 |
| Switches/s | 8,900, 8,800 | 6,600, 5,700 |
| Write p50 / p99, ms | 1.7 / 3.4, 1.8 / 4.6 | 1.9 / 5.9, 1.8 / 4.4 |

The AOT training had not seen the AIO path, which counts against it. The model's gain of 0.05 cores is within the noise of these runs.

## Submission blocks

We expected `RWF_NOWAIT` to keep `io_submit` from waiting. A C program overwrote preallocated blocks with `O_DIRECT`, `RWF_DSYNC` and
`RWF_NOWAIT`, on ext4 with a journal on a loop device, under Linux 7.3:

| Condition | Longest `io_submit` | `EAGAIN` |
| --- | --- | --- |
| Healthy disk | 1 ms | Never |
| The file system is frozen for 1 s, as for a volume snapshot | 1,057 ms | Never |
| The device stalls 20 times for 0.3 s, while another process creates and syncs files | 364 ms, in one of the stalls | Never |

In the versions of `ext4_dio_write_checks` that we read, ext4 updates the file's modification time with `file_modified`, which
ignores the flag and can wait for the journal. That is the likely cause of the last row.

## Decision

The thread stays. With AIO, a stalled disk could stop a member's heartbeats, read confirmations and status, which today continue and
name the disk as the cause. Falling back after a slow submission would be too late for that one.
io_uring with `IOSQE_ASYNC` would pass every write to a kernel thread, which is the same hand-off; it was not built.
