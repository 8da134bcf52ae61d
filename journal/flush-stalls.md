# Flushes in the tail of a nearly idle group

## Problem

Four of about twenty short runs at 150 writes/s had a write stall of 100 to 195 ms. The three that were compared
coincided with a memtable flush, but other flushes caused none. The first suspect, the log's preallocation, had
been cleared. The leader acknowledges a write before it applies it, so RocksDB cannot block a write directly.

## Cause

On an otherwise idle 32-vCPU AMD EPYC VM, a C program did a direct 4 KiB write and `fdatasync` every 0.5 ms while
five threads did what five replicas do. The slowest sync in each of six repetitions, in ms:

| Beside the sync | Slowest sync |
| --- | --- |
| Nothing | 0.4 to 0.5 |
| Five buffered files of 4 MiB are written and synced | 8.9 to 10 |
| The same with `O_DIRECT` | 1.4 to 1.8 |
| The same, synced every 128 KiB with 5 ms in between | 0.8 to 1.3 |
| Five such files are **unlinked** | 3.8 to 7, and twice 13 and 26 |
| Five buffered files of 64 MiB, as a compaction writes them (another such VM, three repetitions) | 74 to 92 |
| Those are unlinked | 27 to 32 |

So there are three causes:

- A flush hands its pages to the device at once, and the log's sync queues behind them.
- The file system is mounted with `discard` and has no journal, so an `unlink` sends its discards at once. Only
  every fourth flush starts a compaction and so deletes files, which fits the observation that most flushes were harmless.
- All replicas apply the same bytes to memtables of the same size, so they flush at the same entry. No quorum can
  avoid the slow members then, even on separate disks.

The stalls of 100 to 195 ms were seen while other jobs loaded the disk. They did not recur on the idle VM, where
the slowest write took 32 ms, so it is an inference that they had the same causes.

## Options

| Option | Verdict |
| --- | --- |
| `O_DIRECT` for flushes and compactions | Not adopted: new files would not be in the page cache, which a large hot group reads from. It does nothing for deletions. |
| **A random memtable size in each process** | Chosen |
| **RocksDB's rate limiter, and deletion in paced steps of 1 MiB** | Chosen, below 16 MiB/s of writes. Above, each step would add a sync to a disk that is busy anyway. |

One run of 40 s each on that VM, at 150 writes/s of 12 KiB and 625 reads/s, so that a flush comes every few
seconds. C2 was off, to keep compilation out of the tail. The probe is the C program, with a sync every 4 ms.

| | Write p99 / p99.9 / maximum, ms | Probe's syncs over 2 / 5 ms | Probe's slowest, ms |
| --- | --- | --- | --- |
| Before | 5.2 / 10.2 / 32 | 50 / 9 | 27 |
| Random sizes | 4.0 / 6.6 / 9.2 | 47 / 4 | 5.9 |
| And pacing | 3.6 / 5.3 / 6.9 | 27 / 1 | 5.3 |
