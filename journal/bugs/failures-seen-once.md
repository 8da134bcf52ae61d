# Three failures that were each seen once

**Found by** the project's own runs, which kept too little to name a cause. A fourth, of [two racing `init`s](racing-inits-create-no-group.md), was reproduced and fixed.
The attempts below used real processes on a 32-vCPU VM with a load average of 60 to 120 from other jobs. Each figure is from one run.

## A standby's `shadow` thread spun without traffic

A [probable cause](../request-path.md) was removed earlier. Six connections sent pipelines with values of up to 1 MiB, large hashes, expiry, transactions and abrupt closes to a group of three.
In 24 rounds, with 12 kills, stops or pauses of the leader, the thread's CPU time was read 3 s after the load. It never spun, but in 7 rounds it still took 2 to 7% of a core.

**Cause.** The shadow encodes 16 MiB of replies a second, while the socket buffers hold thousands of small requests whose replies are large. After 1,000 `GET`s of 2 MiB, it was still busy at the end of the 60 s that were measured.

**Fix.** After about 5 s at that limit, the standby closes the connection, and the leader opens another. The same load then kept the thread busy for 5 s.
Whether this was the failure that was seen is unknown: it takes far less than a core.

**Cost.** Under a lasting load of large replies, the mirror reconnects every 6 s or so.

**Test.** `ShadowFrontendTest`.

## Failed requests with values of 16 KiB to 8 MiB

`bench --group-size 3 --witnesses 0 --workload key-value` ran a closed loop for 35 s on 4 vCPUs, as in [the first runs](../memory-setting.md). No run had a violation or an election.

| Values | In flight | Writes | Memory | Failed requests |
| --- | --- | --- | --- | --- |
| 16 KiB | 4,096 | 40% | 512 MiB | 80,731 refused by the client's load shedding, and 8,824 by the leader as overload |
| 16 KiB | 4,096 | 40% | 2 GiB | 10,240 and 4,450 |
| 16 KiB | 512 | 40% | 1 GiB | None |
| 1 MiB | 256 | 20 or 70% | 512 MiB to 2 GiB | None in four runs; a write took up to 9.3 s |
| 8 MiB | 48 | 20 or 70% | 512 MiB to 2 GiB | None in three runs; a write took up to 7.6 s |
| 8 MiB, sharing the vCPUs with a run of 1 MiB | 128 | 70% | 1 GiB | 386 writes reached the client's timeout of 10 s |

Every failure was [overload](../overload.md): the loop kept more in flight than the group answers within the queue's limit or the timeout. That probably explains the first runs too. Nothing was changed.
In the last row most writes timed out instead of being refused early, and only 2 a second succeeded.

That part is reproducible. With peer links of 16 MiB/s and a timeout of 8 s, 17 of 32 concurrent writes of 8 MiB timed out, 7 of them with an unknown outcome, and none failed early.
The client detects an overload only in a growing backlog of at least 64 calls, whatever their size. A [start deadline](java-writes-time-out-after-outage.md) now refuses them; `PromiseConflictsTest.largeWritesAreRefusedInAnOverloadBeforeTheirTimeout` checks that.

## Needless elections in bulk loads

Earlier loads had 16 to 1,000 [needless elections](../needless-elections.md). `benchmarks/bulk-load.py` ran three times with each setting, on 4 vCPUs.

| Arguments | Leaders that stepped down |
| --- | --- |
| `300 --groups 2` | 0, 0, 0 |
| `150 --groups 3 --peer-round-trip 2ms --peer-bandwidths 12MiB,6MiB,3MiB,8MiB` | 2, 5, 4 |

Nine of the 11 were handovers by the leader, whose reasons were not examined. The other two came within 0.4 s of their groups' first elections. No leader lost its quorum, despite 35 stalls of a process beyond the election timeout.

**Open.** The spin and the elections were not reproduced. The full-size load was not repeated. Without a known trigger, no test fails deterministically.

`WitnessTest` and `ClockSkewTest` are each reported to have failed once, without a log. Seven runs of both, on three cores shared with other tests, passed: six with the native executable and one on the JVM.
