# Congested disks

## Problem

With 24 groups on one virtual disk, 120 replicas make 18,000 syncs a second, of three device writes each. The device saturates near 55,000 writes a second, and a sync then waits several milliseconds for the others.
Sending one follower [its entries in batches](fewer-messages.md#batches-on-a-saturated-disk) had helped, but the host's noise could have explained that, and it hurts on a slow network.

## Method

The CPU time that the host withholds changes by the second, and decides the p99. So all servers switched between the variants by the wall clock within one run, and `benchmarks/variants.py` of the commits below sorted each write by its start.
The figures are of `bench --groups 24 --scenario rolling-restart --restart-interval 4s` with native servers, on a 32-vCPU AMD EPYC VM with ext4 on one virtual disk. No run had a failed request or a violation.

## First series: a contended host

Commit 2c9fed37 has these variants. Each had two or three slots of 2 s in a run, while the host withheld 3 to 10 cores. The p99s followed that, from 30 to 400 ms, and decide nothing.

| Variant | Write p50 in three runs, ms | Verdict |
| --- | --- | --- |
| Every follower at once | 21, 19, 12 | |
| **One follower in batches** | 9.9, 11, 9.4 | Chosen |
| Two in batches, and the witness at once | 23, 18, 18 | Rejected. The witness's round trip and sync follow the others' in every commit. |
| The leader appends at most every 4 ms | 15, 19, 20 | Rejected. We had expected half the p99, but a slow sync batches as much by itself. |
| Every 8 ms | 22, 16, 25 | Rejected |
| One follower in batches, with 4 ms; with 8 ms | 19, 18, 19; 29, 11, 25 | Rejected |
| The flush goes through a file that is never written | 12, 14, 38 | Only a measurement |
| The same, and one follower in batches | 9.8, 6.7, 5.6 | Only a measurement |

The last two avoid the inode's write, which ext4 without a journal adds for the changed modification time. But the batch's durability would then rest on a side effect of another file's `fdatasync`, and not on that call's contract.
Mounting with `lazytime` [does not save](steady-costs.md#other-options) that write.

## Second series: a quiet host

Commit c3184bb9. Each variant had eight slots of 1 s in a run, and the host withheld at most 0.1 cores.

| Variant | Write p50, ms | Write p99, ms | Thousand device writes/s | Busy vCPUs, with the generator |
| --- | --- | --- | --- | --- |
| Every follower at once | 5.4, 6.8, 5.3 | 13.2, 15.6, 14.0 | 59, 58, 60 | 20.1, 21.0, 20.4 |
| **Batches while congested** | 4.2, 5.2, 4.5 | 11.0, 13.1, 12.1 | 54, 53, 54 | 19.7, 20.7, 19.9 |
| Batches always | 4.4, 5.1, 4.1 | 11.6, 13.3, 10.7 | 54, 53, 54 | 19.6, 20.3, 19.6 |
| While congested, and a read round every 2 ms | 4.1, 4.7, 4.4 | 11.0, 12.0, 13.3 | 55, 53, 54 | 18.5, 19.1, 18.6 |
| While congested, and a read round every 4 ms | 3.8, 4.5, 4.1 | 10.5, 12.8, 10.1 | 54, 54, 55 | 17.0, 17.6, 17.0 |

Whole runs of 20 s then alternated. The worst group's write p99 was 16.4, 15.6 and 15.2 ms without the batches, and 14.3, 13.8 and 13.3 with them. The cores per group stayed at 0.72 to 0.76.
The device writes fall by a tenth and not a sixth, probably because quicker syncs leave the other followers smaller batches.

Paced read rounds save 15% of the CPU time, but add [about 2 ms](fewer-messages.md#measurements) to a read. They stay limited to saturated CPUs, since a slow disk is no reason to delay reads. A setting would suit a site that counts cores.

## When the disks count as congested

| Signal | Verdict |
| --- | --- |
| The leader's sync is slow | Wrong if only its disk is slow: every follower is then needed. |
| The median member's sync is slow | Wrong for disks that are slow but idle, where fewer syncs gain nothing. |
| **That median far exceeds the quickest sync, and the round trip** | Chosen. The health probes already carry both medians. The factors were chosen by argument. |

A member whose disk has been congested since its start has seen no quick sync, and may not notice. It then replicates as before.
The batches were not measured on separate machines. `SpareVoterTest` covers the conditions, and a commit that needs the spare.

## Not changed

- **The witness** already shares one write and one sync among all of its groups' pending saves.
- **A restart's admission.** In an idle group, 7 to 14 ms lay between the opened generation and the proof, of 74 to 95 ms from exec, in four restarts on a busy machine.
- **An idle group** used 0.05 cores in 440 wake-ups a second. Its 120 heartbeats and their responses cause about half of those. Ticks that wait for a heartbeat would save about 40, and answering only every second heartbeat
  about as many (both computed). The latter would delay handovers and the agreement on the time, which wait for such an answer. Neither was built.
- **The core's own code** has roughly an eighth of a loaded leader's samples on the core thread outside the kernel, and its busiest class 3%.
