# Catching up from 20 GB behind

## Problem

The first test on separate machines had a group of 20 GB, in values of 32 KiB, on disks of 24 GB. A member on an empty
volume had received nothing 80 s after it asked for an image, and 1 GB after 140 s. With only 150 writes/s the group's
write p99 was 184 ms. The suspects were the source's verification, compaction, and the leader's heap.

## Causes

- **Blob garbage collection.** RocksDB's default makes each compaction rewrite its live values in the oldest quarter of
  the blob files, with or without garbage in them. The tables that index 20 GB of blobs were 5 MB, so one compaction
  covers most keys and sets out to copy up to 5 GB. It ran out of space, was retried, and ran out again: the three voters
  had logged 69 to 252 such errors and were writing 250 MB/s or were completely full. The heap was not examined further.
- **The source verified first.** RocksDB checks a blob only when its row is read, so verifying was a full scan in key
  order: random reads through the page cache, for about two minutes. The receiver would have repeated it.
- **Resuming mostly started again.** The leader drew a source at random, a failed fetch went to the leader, and two
  members have no files in common. Comparing a chunk also took a round trip of its own.
- **Earlier, during the saturating bulk load,** one follower fell 6 GB behind, and the log that the leader kept for it
  filled the leader's disk. That log is now bounded by the free space.

## Options

| Option | Decision |
| --- | --- |
| Whole-file checksums in RocksDB's manifest | Existing files have none, so a second method would have to stay |
| Parse the blob format, and check each file in one pass with `O_DIRECT` | Chosen. A test damages each header and footer byte, so a new format in RocksDB fails it |
| The source verifies while it sends | It doubles the source's reads and protects nothing more. It verifies on request instead |
| No blob collection, or a smaller fixed share | One leaks space; the other is too much for an idle store or too little for a hot one |
| Collect 1% of the files per 1% of garbage beyond 20% | Chosen. It settled at 7 to 9% under 60 MB/s of overwrites |
| A window of chunks that adapts to queueing delay | Written, and dropped without a run: during a transfer the source's median round trip to the other voters was 3 ms, like theirs |

## Measurements

Single runs, since each takes minutes. [Performance](../docs/performance.md#catch-up) has the final ones.

| 20 GB to an empty volume | Before the first chunk | Copy | Final verification | Write p99 |
| --- | --- | --- | --- | --- |
| Before; three voters | about 2 min | about 55 MB/s; stopped at 8.5 GB | not reached | 184 ms |
| Per-file verification and blob tuning; the same voters | 97 ms | 341 s, 59 MB/s | 23 ms | 48 ms, then 34 ms |
| With resuming; four voters, another leader, a faster path | 149 ms | 93 s, 215 MB/s | 50 ms | under 25 ms |

The first two changes went in together, so their shares of the latency gain are not known. In the second run every commit
needed all three voters, and the leader's VM lost up to 18% of its CPU time to its host.

Blob tuning costs space. Under 20 GB of overwrites the 7.5 GB store now peaked at 13.5 GB and stayed near 11 GB, where it
had ended at 8.5 to 9 GB. Those overwrites ran at 1,888/s with p99 186 ms, against 1,813/s and 226 ms before.

## What was wrong

- **The pacer was blamed for 55 MB/s**, which is also what its longest pause allows. The socket's send queue was full:
  plain TCP between those two machines was no faster. Other pairs reached about 200 MB/s.
- **The first retry went back to a corrupt source.** That member had meanwhile set its data aside, and served its new,
  empty store. `CorruptionTest` found it. A fetch is now not retried after a failed verification, and refuses an image
  that is older than the one it was copying.

## Left to try

The leader picks a source without knowing the path, and the path decided between 95 s and 343 s. Members have different
files, so several sources cannot share one transfer. The simulator's store has no per-file verification, so there the
source still verifies first; the new order is covered by `ThreadedReplicaStorageTest` and `CorruptionTest`.

## Three voters on one machine

`bench --scenario catch-up-two-empty --data-size 2GiB` on an idle 32-vCPU VM, one run: both members were voters after
8.1 s, on the disk that also held the three voters' logs. The write p99 during the copy was 12.7 ms, against 9.2 ms
with the same three voters before it. So the copy's disk and CPU load does not explain the 34 to 48 ms on separate
machines. The suspects there are the tunneled network, which the copy saturates, and the witness, whose round trip and
sync follow the data voters' in every commit. It was mostly the network: eight chunks in flight are a queue of 38 ms at
55 MB/s, and the source's acknowledgements share it. The adaptive window had been dropped because of a median, which hid that.

The receiver now shrinks the window, down to two chunks, while they take over 10 ms. Two members each copied 1.5 GB on 4-vCPU VMs,
alternately with the old and the new build. The generators alternated [their probes](site-handovers.md) in the same runs.

| | Eight chunks | Adaptive |
| --- | --- | --- |
| Write p99 over 20 s, ms | 57, 47, 50 | 19, 26, 32 |
| Exec to voter on the faster path, s | 11.7, 10.1, 10.4 | 10.3, 10.8, 21.1 |
| On the slower path, s | 28, 28, 52 | 30, 31, 43 |

## Restart with 7.5 GB

Opening the volume took 220 to 250 ms, against about 130 ms for 10 MB on a busier machine. In a wall-clock profile, the
scan of the newest log segment and of the spare after it took more than half, and reading the unflushed log a fifth;
RocksDB was a small part. Both scans are bounded whatever the store's size: by the segment size, and by the 512 MiB at
which a flush is requested. Two attempts on an idle machine's disk were cut off after 200 and 330 s, without output:
the bulk load alone takes three minutes on tmpfs, and the read-back more. [restart-time.md](restart-time.md) continues from here.
