# A whole site on one machine

## Problem

Usage per replica had been plotted only from 12 VMs, soon after `init`. Gossip there was 218 to 2,010 bytes/s, with no
trend, because leaders were still moving. `benchmarks/dense-site.sh` waits for 30 s without a move, and gives 234 to 246.
[docs/scale.md](../docs/scale.md#growth-with-the-number-of-groups) has the figures. Nothing per replica grew with the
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
