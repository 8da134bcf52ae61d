# A power-loss test on one machine

SIGKILL keeps the page cache, and the virtual machines of the [earlier power losses](real-process-faults.md#power-loss-on-separate-machines) kept every `O_DIRECT` write.
The log is written with `O_DIRECT`, and the copy of a batch [relies on another file's flush](one-sync-per-batch.md#what-it-assumes). No test of the project could notice a missing flush on a real file system.

## Options

| Option | Verdict |
| --- | --- |
| A preloaded library that undoes unsynced writes, like the other disk faults | It would have to model directories, renames and the shared flush, which are the assumptions under test. |
| The shutdown `ioctl` of ext4 | It keeps completed direct writes. |
| **ext4 on a loop device, on a FUSE file with a write cache** | The kernel decides what is flushed. An independent test of the disks had shown that this works. |

`volatile_disk.c` decides at each write whether it reaches the medium early: completely, in random sectors, or not at all. A flush writes the rest, after 5 ms.
The medium is therefore a possible state after a power loss at every moment, and the test needs no control channel: it kills the disk's process.

The file system has no metadata checksums, since ext4 can refuse a torn superblock. Its periodic commit is off, since that would flush the cache.

## Results

`PowerLossTest` cuts the power of five members and a witness under load, after that of the leader and a follower, during a start, during a stop and after one. It requires that no volume is reported corrupt,
that all members vote again, that the load's history is linearizable, and that `verify` succeeds. It has no time limit but the usual two minutes for each step.

| Build | Result, on the JVM and three cores of a contended VM |
| --- | --- |
| Unchanged | 14 power losses passed in 65 s. |
| Unchanged, but the native executable | Six runs of 14 passed in 27 to 33 s each, and one of 140. |
| `LocalFile.syncWith` without its `fdatasync`, so that batches are written directly but never flushed | Failed at the first loss: "the batch is damaged, and another follows". |

A second case checks the disk itself: of 256 unflushed direct writes, some survive, some are lost and some are torn.

## Not covered

XFS, several groups, a loss during a snapshot's transfer or a move, and sectors that are corrupt instead of old.
