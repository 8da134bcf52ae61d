# One sync per batch

## Problem

The [end mark](bugs/lost-log-segment-is-undetected.md) followed each batch with a second write and a second sync. That doubled the log's latency, its CPU time and its share of the disk's sync rate,
which is the limit when many replicas share a disk. The mark had to stay as strong: once an append has returned, the loss of that batch must be noticed, even after a power loss.

One write cannot do that, since a lost write looks like none. So the floor is two writes and one flush.

## Options

A throw-away C program ran the options in turn, 600 times each, with 4 KiB. Three runs on 4 vCPUs of a busy 32-vCPU VM, ext4 on a virtio disk with a write-back cache and no FUA. Times are in µs.

| Option | p50 | CPU | Verdict |
| --- | --- | --- | --- |
| No record: write, sync | 166, 144, 132 | 64, 39, 42 | The floor. A mark in the background would come close, but misses the writes before a power loss. |
| Write, sync, mark, sync | 361, 320, 290 | 135, 87, 92 | The former path |
| Write, write a copy, sync | 255, 221, 207 | 100, 66, 71 | **Chosen**, although the second write costs as much as the flush |
| Both through `io_submit`, sync | 183, 157, 148 | 71, 48, 52 | Rejected: an AIO context added 80 ms to the process's exit, and so to each restart and failover |
| Copy into the page cache, start its writeback, write, wait, sync | 198, 171, 160 | 86, 58, 60 | Built first (a303d6fa), and [worse on a saturated disk](#on-a-saturated-disk) |

With 64 KiB the chosen path took 269 µs against 346, and copying doubles the bytes, so larger batches keep the mark.
In another series, copies at the head of the segment itself were no faster than in their own file, whether direct or buffered (207 and 198 against 209).
They would be durable on every file system, but change the segment's format, and would vanish with a segment that is deleted or rolled back as a whole.

`Log.append` of 1 KiB on that VM, in three alternating runs, went from a p50 of 393, 413 and 339 µs to 275, 301 and 307. With 48 KiB it went from 381, 470 and 551 to 410, 443 and 372.
Batches of 256 KiB, whose I/O is unchanged, went from 634, 677 and 578 to 912, 772 and 647. That build also grew its spare in steps, with a sync each, on the measuring thread; the cause was not isolated.

## On a saturated disk

```sh
REJOINDB_RUNTIME=native ./rejoindb bench --groups 24 --scenario rolling-restart --restart-interval 4s --warm-up 6s --duration 20s
```

120 replicas and 120 restarts on an otherwise idle 32-core AMD EPYC VM with one virtual disk. Each variant is 7dff290f with only that change, and alternated with it. No run had a failed request or a violation.

| | Write p50, ms | Worst group's write p99, ms | Device writes, millions |
| --- | --- | --- | --- |
| Two syncs | 28, 19, 19 | 142, 37, 51 | 1.40, 1.69, 1.76 |
| Buffered copy | 32, 24, 26 | 99, 75, 61 | 0.95, 1.06, 1.10 |
| Two syncs, second series | 18, 18, 24 | 46, 36, 62 | 1.75, 1.76, 1.55 |
| **Direct copy** | 8.2, 11, 11 | 23, 27, 27 | 1.66, 1.53, 1.56 |

We had chosen the buffered copy from the single writer's figures, and a model with 120 writers on a faster disk agreed with them. The likely cause of its loss is Linux's writeback throttling, which was enabled:
it limits buffered writes in flight, and exempts direct ones. That run completed about ten batches per flush. RocksDB's writeback would compete for the same limit.

The kernel merges concurrent flushes, so the device saw under 1,000 a second in every variant. It stays saturated by writes, of which a batch takes three: itself, its copy, and on this ext4 without a journal its inode.
The CPU time per group did not change, at 0.8 cores. The next gain is fewer batches.

## Why a copy, and not only a mark

A mark that shares the sync can reach the disk before its batch. After a power loss, a torn batch would then look like a lost one, and an intact member would give up its data.
A copy removes the ambiguity: whether the batch was torn or damaged later, writing it again is right. The mutant `batchCopyThatOnlyMarksTheEndIsDetected` raises that false alarm.

| After a crash | Result |
| --- | --- |
| The batch is intact | It is kept |
| Only its copy is intact | It is restored. Before, a batch that was damaged after its acknowledgement cost the whole volume. |
| Both are damaged | A torn tail. The other slot still protects the previous batch. |
| The log ends before the start of a copied batch | Corruption |

Damage to both an acknowledged batch and its copy goes unnoticed, as damage to a batch and its mark did.

## What it assumes

The batch's durability rests on `fdatasync` of its own file. The copy's rests on that call flushing the whole device after the copy's direct write has completed.
`ext4_sync_file` and `xfs_file_fsync` do so, and both file systems overwrite in place. Other file systems get two syncs. The first overwrite of a block that XFS shares with a reflinked copy needs metadata too,
so for a moment that copy of a batch may lag. It is only a lower bound, so that raises no alarm.

## Upgrades

The segments and the marks are unchanged, and 0.2.0 reads only the marks. A clean stop writes one, so a rollback keeps the protection. No version or finalization is needed.
