# A restart of the native executable

## Problem

A follower took 108 to 122 ms from exec to proven, against a target of 60. Rolling 24 groups on 32 cores raised the median write from 4 ms to between 7 and 12.
The guess was that the starts' CPU time loads everybody. **That was wrong: the one disk is the limit.**

All figures are from otherwise idle 32-vCPU AMD EPYC VMs with one virtio disk and ext4 without a journal. No run had a failed request or a violation.
Throwaway scripts sampled `/proc` and `perf`, and classified the writes of `merge --timeline` by the events around them.

## Where a roll's time goes

`bench --groups 24`, with and without `--scenario rolling-restart`, at 6c1150a0. One run each, of 60 s on the disk, and of 15 and 30 s on tmpfs.

| | Steady, tmpfs | Roll, tmpfs | Steady, disk | Roll, disk |
| --- | --- | --- | --- | --- |
| Write p50; worst group's p99, ms | 1.1; 2.9 | 1.4; 6.5 | 4.6; 15 | 15; 73 |
| Cores busy; stolen by the host | 13; 0 | 20; 0.5 | 16; 1.1 | 19; 4.5 |
| Device writes/s | | | 52,000 | 43,000 |
| Device reads, MiB/s | | | 0 | 142 |
| Share of the time with a flush in flight | | | 94% | 99% |
| Leader changes per restart | | 0.55 | | 0.47 |

A steady site already needs all that the device can do: about 53,000 writes a second. Any further work is paid for with larger batches, and at 150 writes/s
a group's writes share a batch only once a sync takes 7 ms.

## One start

| Step, on the disk, ms | Before | Now | What it is |
| --- | --- | --- | --- |
| Exec to listening | 59 | 27 | The launcher's three subprocesses take about 8, loading the executable and RocksDB 12 |
| Opening the volume | 23 | 20 | About 30 syncs of recent files, and then 9 in a row: the identity's 4 and RocksDB's 5 |
| Admission and promotion | 10 | 9 | Handshakes, and two membership entries |

## Each change

One build had a switch for each change. The starts are of an idle follower with the image's launcher: medians of 11, in rotation, with their range.

| Change | Exec to proven without it, ms | Its gain elsewhere | Verdict |
| --- | --- | --- | --- |
| None is off | 56 (49 to 62) | | |
| The descriptor table grows before the first thread starts | 99 (76 to 114) | A C program stalled for 17 to 41 ms at descriptors 256, 512 and 1,024. With the table grown, in 0.04 ms, it never did. | Kept |
| A clean shutdown's end mark bounds the log's scan | 55 (48 to 66) | A roll reads 5 MiB per restart instead of 12 | Removed: it [hid damage](#the-end-mark-was-removed). It is in 7509498d. |
| Recent files are synced on six threads | 56 (50 to 70) | Together with the row above, opening in a roll takes half as long. Alone, with eight threads, on a contended host: 261 ms against 434, once. | Kept |
| The standby follows the order of the starts | | Eight simulated rolls with uneven pauses move the leader 10 times, which is the least possible. Four had moved it up to 11 times. | Kept |
| RocksDB is loaded on a thread that starts before the runtime | 56 (49 to 65) | None: the runtime's own start then waits for the loader | Removed. It is in 8d6ef5c7. |
| All of these are off | 92 (74 to 107) | | |

A checkout's launcher first looks for changed sources, and takes 79 ms in all. It no longer locks the image twice, which was not timed.

**The descriptor table.** A timeline of `perf` samples had a hole of 38 ms in which no thread ran. Linux waits for an RCU grace period whenever it doubles the table of a process with threads.
With 32 CPUs a replica creates 16 worker loops of three descriptors each, and so passes 64. A trace on four CPUs could not show that. A new leader would meet the same wait in `accept`;
that effect was not measured on a replica. The JVM has threads before any of our code runs, and keeps these stalls.

**The end mark.** Opening read all of the newest segment and of the spare, to tell a torn tail from damage before later batches. A flag "closed cleanly" would hide such damage if the mark's file were outdated.
The mark therefore names its generation, and counts only while the identity has no later one. The used part of the segment is still verified.

**The standby.** Ties went to the youngest member, in steps of 2 s. Native restarts are closer than that. A finer step alone changed little, 11 to 9 and 9 to 9 changes in 20 restarts:
the youngest member at a term's start precedes the former leader, not the new one. Three rules were needed. A tie goes to the member that started just before the leader; a standby that restarts is named again;
and even gaps between the starts mean that all members have restarted.

**Threads.** A hot group's followers started all 16 worker loops ahead of need, which dates from the JVM, and never ended them. They now start with their first connection.
In three pairs of `rolling-restart-hot`, the write p99 was 7.4, 6.6 and 7.8 ms, against 6.8, 7.3 and 7.3. A leader's loops still stay after its load.
The other remains of warming up are kept: `timing.warm_up_time` also paces balancing and health checks, and the JVM is still supported.

## The roll

`bench --groups 24 --scenario rolling-restart --duration 60s`, with all switches off and on, alternately.

| | Before | Now |
| --- | --- | --- |
| Worst group's write p99, ms | 62, 24, 25 | 66, 22, 26 |
| Write p50, ms | 21, 7.7, 8.3 | 21, 7.9, 9.2 |
| Cores stolen by the host | 5.6, 0.1, 0.1 | 5.1, 0.1, 0.5 |
| Restarts | 796, 906, 895 | 904, 1,008, 997 |
| Leader changes | 310, 468, 455 | 270, 301, 296 |
| Median time to open the volume, ms | 299, 146, 158 | 140, 77, 82 |
| Longest time from exec to voter, ms | 732, 382, 409 | 473, 273, 311 |
| Device reads, MiB/s | 130, 182, 179 | 63, 87, 83 |

**The latency did not improve.** The roll has 11 to 14% more restarts for it, since a member stops 1 s after the previous one has returned.

| In the second pair, a write is sent | Share of all, % | Share of the slowest 1%, % | Their p99, ms |
| --- | --- | --- | --- |
| From 30 ms before an election to 50 ms after it | 2.0 before, 1.3 now | 25, 17 | 38, 40 |
| In the rest of a leader's first second | 27, 17 | 31, 15 | 22, 20 |
| While a follower stops, opens its volume or joins | 10, 14 | 10, 24 | At most 23 |
| At any other time | 61, 68 | 36, 46 | 20, 20 |

## The end mark was removed

The figures above include it. An independent test showed that the generation does not suffice. A slow copy of a volume can take the identity, the mark and the block behind it while the member is stopped,
and the rest of the segment after its restart. That copy was opened like a rollback, and its member voted again. But the later batches stayed behind the log's end, with the segment's salt, and the next crash found them.

Three members got such a copy, one at a time and with five voters in between. After SIGKILL of the idle group, all three volumes were corrupt, and it had no leader: in three runs of three, and in none of three with whole rollbacks.
Further writes overwrite those batches, so eight such volumes under load had shown nothing.

| Option | Verdict |
| --- | --- |
| Skip only the spare | On paper: a skipped file keeps its name until it is recycled, so a later start can find its batches too |
| Put the mark into the segment | On paper: the copy has that block from the stopped member too |
| Start a new segment after each skipped search | On paper: every restart would waste most of a segment, and shorten the retained log |
| **Always search** | Chosen. The mark had gained no latency. |

`DamagedVolumeTest.aCopyThatSpansARestartAndLacksTheNextBatchIsCorruption` fails with the mark.

## What stands in the way

- **The device's write rate.** Writes that no restart is near have nearly the whole roll's p99, and the same roll on tmpfs has 6.5 ms. Each replica's batch takes [three writes](one-sync-per-batch.md#on-a-saturated-disk) here.
  Flushing the device through another file would save the inode's, but an acknowledged batch would then rest on a property of two file systems. Not built.
- **A handover takes three syncs in a row,** before the write's own. Two are the identity's copies, which a crash must not damage together.
- **A start under load costs 0.36 CPU seconds in 4 s,** against a target of 0.2, in one run. Its core thread and log writer have 0.26 of them, which is mostly a follower's steady work. An idle start has 0.07 to 0.13.
- **RocksDB's five syncs at each open.** `reuse_manifest_on_open` would save three, but its documentation calls it experimental. Not tried.
