# A whole site on one machine

## Problem

Usage per replica had been plotted only from 12 VMs, soon after `init`. Gossip there was 218 to 2,010 bytes/s, with no
trend, because leaders were still moving. `benchmarks/dense-site.sh` waits for 30 s without a move, and gives 234 to 246.
[docs/scale.md](figures-many-machines.md#growth-with-the-number-of-groups) has the figures. Nothing per replica grew with the
site, so the product was not changed.

## Threads

2,008 processes under a `kernel.pid_max` of 32,768 may have 16 threads each. The earlier dense profile had 25. One compiler
thread, no replay of the AOT training, no native heap trimming and two visible processors left 22, of which 12 are the JVM's.
The kernel's limit was left as it was.

The wrong guess was to size the run by that mean, at 115 threads for a group. 280 groups passed `init` and then reached
the limit: ten `OutOfMemoryError`s were logged, only 1,291 of 1,406 processes answered for their metrics, and the script could
no longer fork. The load on the rest had no failed request and no violation; the cold restart did not run. The machine's peak at 200
groups had been 25,031 threads. The script now allows 130 for a group, which admits 249 groups. No size between 200 and 280 was run.

## CPU

A replica used 14 millicores at 2 writes/s and 8 reads/s per group. In a small run on a busy machine, 72% of that time was the
core thread's, in 33 wake-ups a second. The cold restart took time in proportion to the processes, about 0.2 s for each group.

## Usage on separate machines

| Mean per replica on 2-vCPU VMs (earlier builds), at 150 writes/s and 625 reads/s per group | 21 groups | 400 groups |
| --- | --- | --- |
| Cores | 0.20 | 0.20 |
| Memory, MiB | 113 | 122 |
| Median sockets | 14 | 14 |
| Gossip, bytes/s | 281 | 283 |

Each change of leader reaches every replica: at 1.5 changes a second in the site, gossip was 2,100 bytes/s.

## The cold restart on one machine

| Groups (processes) | 10 (51) | 50 (251) | 200 (1,004) |
| --- | --- | --- | --- |
| Write and read p99, ms | 7.1, 4.2 | 9.1, 4.6 | 35, 25 |
| Restart until the median and the last group write again, s | 2.1, 2.2 | 8.9, 9.7 | 39, 48 |
| Groups that used one, two and three terms | 8, 2, 0 | 48, 2, 0 | 167, 29, 4 |
| Leader moves after the restart | 1 | 2 | 10 |
| Most leaders on an address afterwards | 1 | 5 | 17 |
| Violations | 0 | 0 | 0 |
