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

Single runs, since each takes minutes. The final ones are [below](#full-size-before-the-adaptive-window).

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

## Full size, before the adaptive window

One run each, on 4-vCPU VMs with a round trip of 2 ms, under the average load.

| Member | Voters up | Image | Exec to voter | Copy | Plain TCP, same pair | Write p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Empty | 4 | 20.1 GB | 95 s | 215 MB/s | 185 MB/s | No write over 25 ms |
| Empty | 4 | 20.1 GB | 284 s | 71 MB/s | Not measured | 8.5 ms in the 110 s with load |
| Empty | 3 | 20.1 GB | 343 s | 59 MB/s | 53 MB/s | **48 ms** for 130 s, then **34 ms** |
| Missed 19.6 GB of writes to 7.5 GB | 4 | 8.9 GB | 128 s | 70 MB/s | 74 MB/s | 11 ms in the 80 s measured |
| Missed 21 GB; the leader's machine was lost after 97 s | 4, then 3 | 10.3 GB | 189 s | 55 MB/s | 66 MB/s | **39 ms**; max 397 ms at the failover |

![Latency during two catch-ups of 20 GB; in the second, each end was killed once](catch-up.svg)

## Pacing a replay of the log

A replay has up to 8 MiB in flight. With three voters on separate 4-vCPU VMs, 700 MiB raised the write p99 from 12 to 27 ms, and with a fixed
1 MiB from 19 to 33 ms. So 71e670ec gave it the adaptive window of a snapshot. 09c7c969 reverts that. With 500 MiB, alternately, on hosts that had become busy:

| Leader | Write p99 before, ms | During the replay | Exec to voter, s |
| --- | --- | --- | --- |
| 0.1.0 | 56, 29, 24 | 70, 47, 36 | 7.3, 3.8, 3.2 |
| Adaptive window | 38, 53, 27 | 60, 57, 68 | 14.3, 11.0, 4.1 |

The window is controlled by the time to an acknowledgement, which includes the follower's sync and all jitter. Both look like a queue. In the simulator, a follower with syncs of 20 ms
took 13 times as long. A better signal would be a round trip without the sync. These kernels use BBR, which may already keep the queue short.

## Commits do not wait for a learner

With 32 concurrent writes of 32 KiB, the write p99 was 45, 34 and 30 ms while a member was down, and 115, 119 and 110 ms while it copied the log at 16 MiB/s.
The cause was deliberate: commits [followed the learner's rate](follower-lag.md), so that it would be promoted under any load. Both cannot hold while the writes are faster than its link.

| Option | Verdict |
| --- | --- |
| Delay commits by at most the steady latency | It halves a closed loop, which helps only a learner that is nearly fast enough. It delays an open loop without slowing it. |
| Promote the learner while it lags | The same delay follows, for a slow voter, and the group would count on a spare that it lacks. |
| Never delay commits for it | Built first. The audit's `slow_followers` then failed in all three clusters: under a saturating load, two restarted members stayed learners for 90 s, and the group had no spare voter. |
| **Delay them only from the loss of the last spare voter until all members vote** | Chosen. A single catch-up delays nothing. The price is that a [rolling restart waits](bugs/heavy-load-delays-others.md#a-slow-learner) until the load is slower than the copy. |

The copy also left the leader, whose link already carries each write four times. The leader offers a voter and an index that this voter has acknowledged in the same term, and the learner fetches the entries
with the request that the change feed uses. They are thus the leader's own, and no new rule of safety is needed. The leader still sends the first 4 MiB, since a restarted member seldom lacks more.

- One request is pending at a time, because it names the position after which it starts. Its size adapts, so that a response occupies the source's link for about 10 ms.
- A source does not retain its log for the learner. After one timeout the leader, which does, sends the rest. That also covers a learner of 0.2.0, which is sent no offer.
- A voter that lags is still served by the leader, whose throttle counts the bytes that it has sent.

Five JVM replicas and a witness on four vCPUs of a busy AMD EPYC VM, on tmpfs, had 8 concurrent writes of 32 KiB. A member that lacked 25 MiB then copied the log through a link of 16 MiB/s.
The builds ran alternately, for 5 s, without a failed request or a violation. The two changes were measured together, but the leader's link was not limited, so the gain is that of the commits that no longer wait.

| | Before | After |
| --- | --- | --- |
| Steady write p99, ms | 23.0, 19.2, 16.6 | 21.6, 19.5, 19.1 |
| Write p99 during the copy, ms | 45.1, 43.8, 49.9 | 27.6, 25.7, 29.1 |
| Writes/s during the copy | 366, 366, 365 | 1,000, 1,162, 953 |

With 32 concurrent writes, those CPUs gave a p99 of about 90 ms without any copy, so that load was not compared.

## Commits follow a learner again

The previous decision left a restarted member a learner for as long as a bulk load lasted, even on a fast link. A load above the learner's rate must either be slowed or never lets it catch up, so only the time and the rate can be chosen.

| Option | Verdict |
| --- | --- |
| Follow every learner after 30 s | Not enough. A load of 12 times its rate builds a lag in those 30 s that takes 22 minutes to remove (computed). |
| Follow only learners that copy 64 MiB/s | Not enough. One at 16 MiB/s would never vote. |
| **Both** | Chosen. A load that a learner at 64 MiB/s slows is a bulk load. A slower learner delays no write for 30 s, which covers an ordinary restart. Both numbers were chosen by argument. |

The first build still needed about 50 s in `promotesLearnerUnderLoadAboveItsRate`, and now needs 6. A learner earned no credit for the entries that it fetched from a follower, since the leader counted only the bytes
that it had sent itself. So no commit had waited during such a copy, even in a group without a spare voter. The leader now estimates those bytes from the entries that it read before the offer.
