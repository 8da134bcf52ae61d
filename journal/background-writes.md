# Background writes of a quiet group

## Problem

Many replicas may share one disk, where any bulk write delays the other groups' syncs. At 150 writes/s, a replica with a store of 0.5 GB wrote 56 KB for each write of about 2 KB.

## Compaction

A throw-away program opened RocksDB with the product's options on tmpfs, loaded and compacted it, and overwrote uniformly chosen, incompressible values of 2 KiB.
It flushed every 3.3 MiB and waited for the compactions. It counted the bytes that the process wrote over 24 to 64 flushes. One run each on a busy VM: the bytes do not depend on that, but the CPU times do.

| Store, MiB | Files in level 0 | Base level, MiB | KB per write | CPU µs per write | Sorted runs |
| --- | --- | --- | --- | --- | --- |
| 60 | 2 (before) | 256 | 21.0 | 63 | 1.5 |
| | **4** | 256 | 11.5 | 33 | 2.5 |
| | 8 | 256 | 6.8 | 23 | 4.5 |
| 200 | 2 (before) | 256 | 65.1 | 188 | 1.5 |
| | 4 | 256 | 33.6 | 101 | 2.5 |
| | **4** | **64** | 14.2 | 43 | 3.4 |
| 500 | 2 (before) | 256 | 45.0 | 115 | 2.5 |
| | **4** | 256 | 23.9 | 66 | 3.5 |
| | 4, with levels that grow by 8 instead of 16 | 256 | 23.9 | 58 | 3.5 |
| 2,000 | 2 (before) | 256 | 46.8 | 116 | 2.5 |
| | **4** | **64** | 27.2 | 69 | 4.4 |

Memtables of up to 16 MiB now merge four files at a time, into a base level of 16 memtables. At 60 and 500 MiB the smaller base level should leave the levels as they are; those two were not run with it.
A scan seeks in one or two more sorted runs, which was not timed. Larger memtables, and so hot groups, keep their settings.
A larger memtable would gain as much, but costs memory on 2,000 replicas and replay after a crash. Eight files would cost every scan two more seeks.

## Zeros for the log

A growing log wrote its whole next segment at each roll: up to 32 MiB at once, and on all members of a group at the same entry. The spare now grows by 1 MiB at a time, in proportion to the current segment, and needs no clock for that.
The bytes are the same, and each step adds a sync. Its effect on latency was not timed by itself.

A start recycled the oldest unused file, which is the smallest, and in one trace wrote 7 MiB of zeros beside a spare of full size. It now takes that spare.

## Syncs of a restart

From `strace` of one follower's clean stop and start, until it had opened its generation:

| Step | Syncs | Verdict |
| --- | --- | --- |
| Stop: RocksDB flushes | 3 | Kept. Without it the next start would read and apply those entries again. |
| Identity: what was read, and the directory | 2, formerly 3 | The second directory sync is only for a missing copy |
| Log: directory, segment and end mark | 2, formerly 5 | A marked end needs no sync of its segment, and the mark is written once |
| RocksDB: manifest, `CURRENT`, options and their directory | 6 | Kept. `reuse_manifest_on_open` might save three, and was not tried. |
| The new generation, in both identity copies | 2 | Needed |
| The spare's new name | 2 | Kept: a new salt excludes a torn first batch |

That is as much as 0.1 s of one replica's ordinary writes. RocksDB's two opens took 3.5 and 8 ms of CPU in a warm JVM, of which the options file had a quarter; no part dominates.
A start still reads its newest segment and the spare to their ends, to find batches behind a damaged one.

A witness already shares one sync between all groups whose saves are pending. Sharing more needs a delay, and so a way to tell a heartbeat's position from one that a commit waits for. That was not built.
