# The log's write path and format

## Problem

Every write waits for a sync on a quorum. An average group is nearly idle, so the cost of one small sync matters; a hot
group writes 200 MB/s. The protocol adds two demands: only damage within the last unsynced batch may be dropped
silently, and a restart must be quick however long the log is.

## How to write

A throw-away C program timed each option three times, alternately: 1,000 writes of 4 KiB and 200 of 256 KiB. 32-core
EPYC VM, ext4 on a virtio disk with a write-back cache and no FUA. Ranges of the three runs, in µs.

| Option | 4 KiB p50 | 4 KiB CPU | 256 KiB p50 | 256 KiB CPU |
| --- | --- | --- | --- | --- |
| Growing file, buffered, `fdatasync` | 268–331 | 103–130 | 409–496 | 183–208 |
| `fallocate`, `O_DIRECT`, `fdatasync` | 165–214 | 70–95 | 250–310 | 80–96 |
| Zero-filled, buffered, `fdatasync` | 113–130 | 45–49 | 199–265 | 98–126 |
| Zero-filled, `O_DIRECT`, `fdatasync` | 102–112 | 35–42 | 157–205 | 47–59 |
| Zero-filled, `O_DIRECT` and `O_DSYNC` | 105–130 | 39–49 | 143–212 | 40–63 |

We chose zero-filled, `O_DIRECT`, `fdatasync`. `O_DSYNC` saves a system call and gained nothing measurable, and a
separate sync is easier to model in the simulator. A disk with FUA might decide otherwise. Zero-filling doubles the
bytes written while a log grows to its retention bound; after that, segments are recycled.

## Format

These were decided by argument, not measured against their alternatives.

- **Padding to 4 KiB.** Appending within the last sector rewrites synced data, which a torn write can destroy. Padding
  costs 600 KB/s at 150 unbatched writes/s.
- **Truncation starts a segment.** Erasing the old suffix in place takes several writes that a crash can split. A
  truncation record within the segment is atomic too, but indexes in a file would no longer ascend.
- **A segment's first batch lists all segments and terms,** so opening reads the newest segment and the spare only.
- **The spare has its final name in advance.** Renaming it at the roll would put a directory sync on the write path.
- **A random salt** in the file name and every header. A segment number would keep recycled contents out as well, but
  a client could predict it and store a value that looks like a batch.
- **A witness uses the same log,** with one entry per shared save. Rewriting the state of 50 groups in the identity
  files would take two syncs and tens of kilobytes each time.

## Segment rolls

We expected a roll to cost the same as any batch, since it does the same I/O. `LogBenchmark` showed 1.4–2.5 ms at p50
against 0.2–0.7 ms, and thread CPU time showed that the excess was CPU. A roll is too rare for its code to be compiled,
and it ran streams, a quadratic comparison of segment lists, and allocated a new encoding buffer. Plain loops and
handing the buffer on changed the CPU time of a roll with 256 KiB batches from 6–7 times an ordinary append to 3–5
times. With 1 KiB batches the ratio stayed near 7. The machine's load changed between the runs, so only ratios count.
A roll still takes about 0.5 ms longer than an append, and with 256 KiB batches its p99 is 8–12 ms against 1–4 ms. We did
not find out why; a writer that outruns preallocation and waits for the spare would look like that.

## What the crash test catches

`VolumeCrashTest` passed 20,000 seeds with 30 faults each. Its first failure was in its own model, which could not tell
two empty logs with different last terms apart; it now compares the last position. Each of these changes makes the crash
tests fail at their default seed counts: no sync after a batch; no directory sync for a spare; no sync of the log at open;
no sync of the identity at open; always overwriting `identity-a` first; no directory sync of a staged image; compacting
up to the applied index; no salt check.

## Full disk

Filling a real tmpfs found what the simulated disk could not: when RocksDB fails to write its `OPTIONS` file at open, it
drops the `NoSpace` subcode, so a replica that restarted on a full disk exited instead of waiting. After the
fix, a group on one full tmpfs stalled, resumed when space was freed, did so again across a restart, and had all 90
values that it acknowledged after the disk filled.

## Figures of `LogBenchmark`

On a 32-core AMD EPYC VM with ext4 on a virtio disk, while other work kept the load average at 20 to 45 and
shared the disk.

| Operation | Result (range of three runs) |
| --- | --- |
| Append and sync 1 KiB | p50 0.17–0.19 ms, p99 0.75–1.7 ms |
| The same at a segment roll | p50 0.65–0.72 ms |
| Append and sync 256 KiB | p50 0.32–0.48 ms, p99 1.1–4.2 ms; 349–626 MB/s, with preallocation beside it |
| The same at a segment roll | p50 0.78–1.03 ms, p99 8–12 ms |
| Open a log of 1 GiB | 72–99 ms |
