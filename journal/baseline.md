# The tag `baseline`

The tag is commit 8804776, the first at which `./rejoindb demo` worked. Later versions are measured against it.

## Events

One group, a witness and the load generator on an otherwise idle VM with 8 AMD EPYC vCPUs, one VM per event,
over loopback. Two round trips and a sync had a p99 of 1.2 to 3.6 ms. The three systems ran alternately, with
`bench --scenario NAME --workload key-value --keys-per-group 10000 --preload --warm-up 10s --duration 15s`.
Each cell has every run that finished; no history had a violation.

| | `baseline` | e551402 | etcd 3.5.16 |
| --- | --- | --- | --- |
| **The main number**, faulty rolling restart: write p99, ms | 148, 108 | 26, 27, 18 | Needs an operator |
| Its longest write stall, ms | 303, 202 | 73, 71, 51 | |
| Rolling restart: write p99, ms | 162, 98, 81 | 26, 24, 12 | 9.7, 6.5, 5.4 |
| Its longest write stall, ms | 251, 183, 141 | 73, 67, 41 | 13, 22, 25 |
| Leader killed: write gap, ms | 193, 195, 234 | 85, 111, 99 | 1,224, 2,039, 1,547 |
| Leader paused: write gap, ms | 438, 438, 433 | 338, 371, 350 | 1,171, 1,493, 2,146 |
| Steady: write p99, ms | 5.6, 5.2, 5.1 | 7.9, 5.3, 3.2 | 8.8, 6.6, 5.7 |
| Exec to voter, ms | 2,153, 2,073, 2,088 | 736, 809, 769 | |
| Cold restart: longest write stall, ms | 3,805, 3,572, 3,270 | 2,217, 1,882, 1,809 | 564, 496, 533 |
| Mean memory per replica, steady, MiB | 118, 118, 120 | 109, 105, 105 | |

One `baseline` run of the faulty restart never started, because one replica did not listen. On these VMs the
test bed's ports lay in the ephemeral range, which caused the same symptom in tests. etcd, which starts in a third
of the time and needs no warm-up, wins the planned restart and the cold restart.

## An average group's load

150 writes/s and 625 reads/s on a shared 32-vCPU AMD EPYC VM, with one virtual disk and loopback. Every
history was checked. [average-group.md](average-group.md) has the roofline and the changes.

`key-value` with 1 KiB values, on the disk, after 22 s at about 11,000 operations/s to compile the code.
Three alternating runs of 6 s:

| | `baseline` | 5158234 |
| --- | --- | --- |
| Cores | 0.83, 0.74, 0.91 | 0.80, 0.74, 0.86 |
| Wake-ups/s | 10,300, 8,800, 8,600 | 8,200, 7,500, 7,400 |
| Leader MiB | 252 | 133–135 |
| Follower MiB | 105–177 | 72–82 |
| Write p99, ms | 4.0, 3.3, 4.4 | 4.3, 3.1, 3.2 |
| Read p99, ms | 1.5, 2.2, 1.9 | 1.5, 1.5, 1.5 |

Memory has halved; CPU has fallen by 5% at most.

With `orders` on tmpfs, from second 55 to 70, side by side on saturated cores, `baseline` used 0.96, 0.87 and
0.63 cores and a mean of 112 MiB. A later commit, with the AOT cache and the leader warm-up, used 1.01, 1.01
and 0.92 cores and 88 to 97 MiB. So in its second minute the newer version used more CPU.

## Top throughput

The tag is 8804776. An idle 32 vCPU AMD EPYC VM; 100,000 uniform keys, 1 KiB values, `--concurrency 4096
--client-threads 8`, 3 to 5 s after a warm-up of 5 or 6 s. [hot-group.md](hot-group.md) has the changes.

| | `baseline` | 3822637 |
| --- | --- | --- |
| Thousand writes/s, alternating | 98, 106, 93 | 134, 159, 155 |
| CPU per write, µs | 100, 78, 82 | 71, 63, 64 |
| Thousand writes/s, on another such VM | 103, 100, 106 | |
| Million reads/s, on that VM | 1.51, 1.27, 1.79 | Not measured |
| CPU per read, µs | 3.4, 3.5, 3.1 | Not measured |

## Changes in the builds before 0.1.0

- A replica checks the space for a snapshot, and [deletes its outdated store](../docs/storage.md#space-for-an-image) if that
  makes room, also on a completely full disk. Do not downgrade it until it has caught up.
- A replica that waits for disk space deletes an abandoned snapshot, and the data that a snapshot has replaced.
- Leaders are balanced with fewer moves, also while short of CPU. `placement` spreads the preferred leaders, so its
  output differs from that of earlier builds.
- `merge` no longer depends on the order of its files, and requires every two runs to overlap.
- Leaders avoid machines with other leaders or [much CPU steal](../docs/leaders.md#balancing).
- A leader [slows a heavy write load](../docs/protocol.md#slow-followers) for a follower that lags by more than
  `leaders.max_follower_lag`, and for a learner. It keeps its term for up to 1.2 s while its quorum is slow.
- From a round trip of about 3 ms, more reads share a confirmation round: fewer messages, but slightly slower reads.
- The metric `rejoindb_process_start_time_seconds` is new.
- A key no longer expires early if its leader stalls while the write arrives.
- A saturating load no longer ends a replica with `Writes have been stopped`.
- A restart leaves the verification of an unflushed log of over 64 MiB to its replay.
- A restart takes less CPU time from its neighbors, and `rolling-restart` mostly polls the member that it waits for.
- `HGETALL` of a very large hash no longer stalls its leader for seconds.
- In RESP2, a repeated `RJ.ONCE` of `HRANDFIELD … WITHVALUES` gets a flat array, as the first one does.
- `restore` keeps the epoch of the backup's record versions, so a later `force-recover` repeats no version.
- `status` no longer misses a disk that is full just after a restart.
- A connection no longer refuses every request if its leader was rebuilt during the check of an `RJ.SESSION` watermark.
- `force-recover` reports the members that were not running, and the groups that it changed before a failure.
- `rolling-restart` stops, with its report, if the address file becomes invalid.
- Java client: an `Error` from a callback no longer affects other calls, and `clusterId` ignores letter case.
- Java client: it queues less at a fast leader [in overload](../docs/java-client.md#overload), which raises the throughput. A refused
  future can fail before `submit` returns, and retrying it no longer overflows the stack.
- A busy leader reads its followers' acknowledgements sooner, which lowers a hot group's p99.

Upgrading from a build with record format 1:

- Its volumes and backups open unchanged.
- Upgrade every replica of a group before a value over 128 KiB is written. The first such value starts record
  format 2: replicas that are not upgraded then exit, and a downgrade is no longer possible
  ([runbook](../docs/runbook.md#upgrade)).
- Old and new builds exchange no gossip, so clients get more redirections until the upgrade is complete.
- The node ids in `CLUSTER` replies change.
- `timing.hedge_delay` is now the lower bound of an adaptive delay, and its default is 1 ms.
- The Java client refuses calls with `NotAppliedException` during a [lasting overload](../docs/java-client.md#overload).
  A refusal can reach a `Callback` on the calling thread, and only exceptions that `execute` throws have a stack trace.
