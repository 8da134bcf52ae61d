# The site on native executables

## Questions that need many machines

One machine has one disk and no network, and its thread ids end at about 350 groups. It cannot answer these:

1. With separate disks and a network, is a roll's worst write p99 at most 0.4 of etcd's, and one client's write p50 at most half of etcd's?
2. Does the log's single sync per batch keep every acknowledged write when the machines lose their page caches?
3. Do 2,000 replicas on 800 vCPUs carry 60,000 writes/s and 250,000 reads/s through a faulty roll, power losses and the loss of a zone?
   15 machines of that density answer first whether the size can work.
4. Does a replica that is 20 GB behind catch up over a network without doubling its group's write p99?

[docs/scale.md](../docs/scale.md) has the answers. This file has the other runs, and the mistakes. [A later run](where-the-time-goes.md) separated the machines' share of the tail from RejoinDB's.

## One machine

`dense-site.sh` lost its JVM options. At a2d63a79 a replica had 16 threads, and 17 after its first request for metrics, so 400 groups needed 34,000 of the
kernel's 32,768 ids. The limit was left as it was. One run of 300 groups, on an Intel Xeon VM with 32 vCPUs and one disk, beside other work:

| Step | Measured |
| --- | --- |
| Start and `init` | 20 s |
| A replica at 2 writes/s and 8 reads/s per group | 6 millicores, 19 MiB, 15 sockets |
| Cold restart | The median group wrote again after 11 s and the last after 14 s. 200 groups of JVMs had taken 39 and 48 s. |
| Its terms | One in 158 groups, two in 131, and up to five in 11. The one disk stalled all volumes for over 2 s, and 159 leaders handed over for that. |
| Roll | 1,506 restarts in 104 s; no failed request; write p99 165 ms |

A replica has fewer threads since e721d315. One run of 20 groups at 6c1150a0 sampled them twice a second, on 4 saturated vCPUs:

| Threads per process | When |
| --- | --- |
| 13.1, with 17 MiB | Under the script's load |
| 15.0 | While `status` is polled. Serving a request, reading the store and measuring the disk each take a pooled thread. |
| 16.0 | Just after all processes have started |

The script's check of the thread ids uses the peak, 81 for a group, because [sizing by the mean](dense-site.md#threads) has failed before. 400 groups need 32,400 ids, and this VM uses about 500 by itself,
so the check admits at most 398.

**390 groups** ran on 6ececeab, with 1,958 processes on an otherwise idle AMD EPYC VM with 32 vCPUs, once on its one disk and once on tmpfs. Neither run had a violation.

| | On the disk | On tmpfs |
| --- | --- | --- |
| Start and `init`, s | 24 | 20 |
| A replica at that load | 5 millicores, 20 MiB, 13 threads | The same |
| Steady write p99, ms | 35 | 4.4 |
| After the cold restart, the median and the last group wrote again, s | 14; 21 | 15; 16 |
| Groups with one, two and more terms in it | 162, 175, 53 | 333, 49, 8 |
| Roll: duration, s | 130 | 102 |
| From a start to ready: median and last, s | 12; 82 | 0.3; 1.9 |
| Write p99 of all groups and of the worst, ms | Infinite | 43; 457 |
| Failed requests | **50,556** | 0 |
| `STORAGE_STALLED` events in the whole run | 16,917 | 0 |

On the disk, the first round of the roll passed. From the second on, starts queued behind the disk, volumes stalled, and elections added syncs of their own. It did not recover before the load ended, and all groups were healthy afterwards.
Which of a start's reads and syncs filled the disk was not measured. The 300 groups above had passed on another VM, so this does not show whether the build or the size is the cause.

## The first slice

Commit a2d63a79, on VMs whose hosts were contended. The median server lost 9 to 13% of its CPU time to steal, and the worst 41 to 62%.
The probe's p99 on the median server was 62 to 81 ms beside RejoinDB, against 15 ms in [earlier runs](slice.md). Times are in ms.

| Run | Write p50, p99 | Worst group's p99 | Stall | Failed | Cores and MiB per replica |
| --- | --- | --- | --- | --- | --- |
| RejoinDB | 8.1; 38 | 56 | 65 | 0 | 0.14, 26 |
| etcd (invalid: two restarts overlapped) | 23; infinite | Infinite | 103,072 | 145,179 | 0.32, 168 |
| RejoinDB | 8.8; 45 | 130 | 219 | 0 | 0.14, 26 |
| etcd | 14; 391 | 1,425 | 1,507 | 0 | 0.30, 137 |
| RejoinDB | 9.9; 60 | 102 | 140 | 0 | 0.14, 25 |
| etcd | 33; infinite | Infinite | 30,495 | 56,981 | 0.39, 179 |
| RejoinDB, steady | 12; 67 | 88 | 100 | 0 | 0.15, 25 |

One client's write p50 was 7.2, 8.8 and 10 ms, and etcd's 9.2, 7.5 and 7.5.

These runs show that RejoinDB tolerates slow machines better, but they compare no handovers: etcd was overloaded. The slice was therefore repeated.
For that, 58 VMs ran a synthetic load for 20 s, and 43 that lost at most 1% to steal were kept. Both systems ran on those.

## The rehearsal at the site's density

30 groups on 15 of the contended VMs with 4 vCPUs, 10 replicas each, at the full load per group. Four generators had 14 clients each, or a gateway.

- **The servers used 0.65 cores per group:** 0.29 in the leader and 0.09 in each follower, two thirds of it on the core's thread. The VMs' tunnels and disk emulation
  used as much again, and the machines were 70 to 80% busy, steal included. A tunnel has one thread, which used half a core, so larger VMs would not have helped.
- **The steady write p99 was 55 and 61 ms,** with a bare floor of 9 to 47 ms on three machines.
- **A faulty roll** of 124 s had no failed request, a write p99 of 138 ms, and 452 ms in the worst group. 81% of the writes over 100 ms had no restart, election or
  stall of their group within a second, and half of them went to leaders on three machines. The guess was lost packets. But 25 s of a later run had no TCP timeout on any server,
  while five of the 15 lost about a quarter or more of their CPU time to steal.
- **A zone was cut off for 15 s in a roll of 40 s.** 27 groups stalled for under 0.9 s, and three until the zone returned. Each of those had two members in the zone,
  and a third that had been stopped in the 0.6 s before. That is the [stated limit](../docs/runbook.md#zone-outage).
- **A power loss with one machine gone** needed no command. The last group wrote again 6.4 s after the start.

### Unsynced copies

After the first power loss, one group stayed down, and its keys were `unreadable_key` violations. Six volumes had truncated table files. All six were
clones or rollbacks that the script had copied without a sync, up to three minutes earlier, and two were in that group. It refused to recover, as it should.
After `declare-lost`, all groups' bulk data was read back without a violation. That group's `orders` keys were not read again.

The script now syncs its copies. But an operator's `cp` would have done the same, and a replica had voted on files that were not durable. A start now syncs
the files that have changed recently. A [later power loss](where-the-time-goes.md#a-power-loss-after-unsynced-copies) after 157 unsynced copies damaged none.

### Mistakes of the instrument

- The first sender for gateways reported each result on the request's own virtual thread. The history and the measurements keep a buffer for each thread, so the
  generator ran out of memory in 20 s at the real rate. The rehearsal on loopback, at a sixteenth of that rate, had passed.
- The first catch-up of 20 GB ran without its load, because of a repeated option.
- The second had a generator that lost half of its CPU time to steal, which hid the catch-up's effect. The third ran its generator on a follower's machine.

## The full site

198 servers with 4 vCPUs, rather than 400 with 2, kept the cluster within 256 machines, beyond which idle tunnels close. All 2,008 processes were initialized 11 s after the start.
The two [faulty rolls](plots/native-site-rolling-restart.svg) took 161 and 156 s.

| Run, in order | Write p50, p99, ms | Median and worst group's p99 | Longest stall, ms | Failed | Checked, millions |
| --- | --- | --- | --- | --- | --- |
| Steady, 57 generators | 18; 6,226 | 5,865; 7,307 | 3,463 | 282 | 19 |
| Steady, 44 generators | 17; 126 | 102; 416 | 207 | 0 | 20 |
| Faulty roll | 24; 230 | 211; 1,311 | 826 | 0 | 60 |
| Power loss | 30; 7,668 | 6,914; infinite | 9,833 | 21,945 | 26 |
| Zone outage in a roll | 37; 4,882 | 1,614; infinite | 21,899 | 83,228 | 36 |
| Faulty roll | 29; 4,178 | 2,490; infinite | 4,438 | 378,571 | 55 |
| Power loss | 40; infinite | 9,568; infinite | 12,630 | 135,014 | 23 |
| Power loss with two machines gone | 26; infinite | 9,568; infinite | 11,812 | 222,280 | 29 |

- **One starved generator sets every group's p99,** because it has 2% of each group's writes. In the first run, one with 59% steal had a median of 6.3 s, and most had a p99 near 100 ms.
  The 13 with the most steal were dropped, and the others took over their load. No server was replaced.
- **That did not last.** In the second roll, three other generators had 54 to 63% steal, and all but 253 of the failures. The median generator's p99 was about 170 ms, and the best one's 138 ms.
  Their errors were timeouts, and the client's own refusals "because calls arrive faster than the leader answers", which blames the wrong side. Whether the client makes
  its own starvation worse, with probes and new connections, was [examined later](where-the-time-goes.md).
- **The leader's machine explains little.** In the first roll, writes to leaders on machines with under 10% steal had a p99 of 193 ms, and to those with over 30% one of 285 ms.
  Those 38 machines, a fifth, led only 8% of the writes, so the health checks did move leaders away. The price was 158 replacements of degraded leaders in that roll, beside 387 planned handovers.
- **The first rehearsal's p99 was half of the site's,** at the same density. The guess is that the site's VMs also competed with each other for their hosts. It was not tested.
- **The zone outage stopped nine groups** that had stopped a member between 0.4 and 1.4 s after the partition began to spread, when `safe-to-stop` still passed.
  Five had two members in the zone. The other four had only one, and their witness: while the witness votes, three data members are no quorum, and it cannot be marked absent without one.
  The nine groups that stalled for 2.1 to 3.9 s had elected a leader 2.4 to 3.0 s after the partition began.
- **All 79 zombies exited as superseded,** and no volume was corrupt after any of the three power losses.
- **`merge` ran out of memory** on a roll's 158 MB of measurements, with the 1 GiB heap of the small tools. It now has the load generator's options.
- The hook's first version did not list the spare machine, so the controller ignored its output from the first replacement on. Two rehearsals had passed, because all their replacements started in one round.

Not run at this size: 3 TB of data, the catch-up of 20 GB, TLS, an ordered start, and new addresses after a power loss. Each generator checks only its own keys, within one run.
