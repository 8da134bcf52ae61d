# The independent check

## Problem

The simulator, the history checker and the acceptance tests were written with the product, and share its
assumptions. A second opinion needs its own list of promises, its own client and its own checker, and a
reading of the code that looks for a losing sequence of events.

## Design of `audit/`

The promises and their checks are in [testing.md](../docs/testing.md#the-independent-audit).

| Option | Result |
| --- | --- |
| A general linearizability search over registers | Not built. It is exponential in the writes of unknown outcome, and a run has over 1,000. |
| Append unique elements to strings | Chosen. The final value is the only possible order, `APPEND` replies with the position, and every check is a sort or a lookup. It shows which unknown and rejected writes were applied, and how often. |

Besides the clients that follow redirections, two stay on each member's address with a 30 s timeout. Without
them, nobody would be waiting at a paused leader or a zombie when it resumes.

The faults expose a broken product. A temporary build of the server answered reads without
a confirmation, and recovered without one member and against the watermarks. Without a witness, the audit reported
886 lost appends, and seven checks failed. With one, it reported 4 stale reads and 91 answers without a quorum,
and no lost write.

## Findings

Both bugs were found by reading and reproduced in unit tests before they were fixed. No recorded history
showed either.

| Finding | Sequence | Fix |
| --- | --- | --- |
| `RJ.ONCE` ran twice | Sequenced token 9 is stored in a run row. Token 5 arrives a token generation later, and gets a single row. The run row expires. A new leader finds no run, takes 5 for the stream's highest number, and skips the lookup. | A late token also writes an empty run into its own generation; the format is unchanged. `OnceTest.lateSequencedTokenOutlivesTheHigherOnesOfItsStream` |
| A pipelined read could see a later write | `GET k`, `SET k` share an entry whose outcome becomes unknown. The write gets `UNKNOWNOUTCOME`; the read was held and resubmitted. The same process leads again, and commits the entry. | The read gets `NOTAPPLIED`. `PipelineTest.readBeforeAWriteOfUnknownOutcomeIsNotExecutedAgain` |

The documents promised more than the product does in five places, and were corrected:

- A volume that is refused for its history has been opened, so it is not byte-identical.
- `NOTAPPLIED`, and the Java client's `NotAppliedException`, say nothing of an earlier attempt with the token.
- `MULTI` does not roll back when a command reaches a size limit.
- `TOKENREUSED` is detected only within a group.
- Versions can repeat after a `force-recover` whose epoch was used before.

One more hole was closed on argument, without a reproduction on real processes. `backup` took the index that
it must reach from the leader's status, which no quorum confirms. It could miss acknowledged writes if a deposed
leader resumed from a pause during that request, the new leader did not answer, and the source was behind too.
A majority of the data voters must now answer in the leader's term (`GroupViewTest`).

Read without a finding: elections, replication, ReadIndex, membership and recovery in the core; the identity
files, log tail and image install; the row cache, gap index, overlay, `WATCH` and the logged clock; the
process life cycle and the peer handshake. Reading is weak evidence for the core; the simulator is the stronger.

## The replaced test

`FaultBoundTest.declarationOfLiveVoterEndsWithItsHolders` replaced a test that expected a write to be lost,
and switched the fault bound off to show it. The new one runs the same faults, counts them as within the
bound, and requires a refusal and then convergence with every invariant on. It is stricter. Applied to the
core before the fix (e6f2025), it fails with `AcknowledgedWritesSurvive`.

## Rounds

On 8 cores of a shared 32-core AMD EPYC VM, with volumes on tmpfs. Each row has 15 faults, and 18 checks that
each failed on a falsified history.

| Commit | Seed | Witness | Requests | Successful | Appends of unknown outcome (applied) | Refusals checked | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 48c5b6b | 11 | no | 267,585 | 86,470 | 1,197 (251) | 15,766 | 0 |
| 48c5b6b | 11 | yes | 263,018 | 82,238 | 1,197 (212) | 11,799 | 0 |
| 131bd13 | 21 | yes | 212,496 | 92,984 | 1,131 (215) | 11,624 | 0 |
| 7146750 | 31 | no | 277,447 | 112,421 | 1,189 (283) | 20,467 | 0 |
| 7146750 | 31 | yes | 281,481 | 111,337 | 1,239 (262) | 15,201 | 0 |
| cbd2e7e | 41 | no | 267,357 | 129,784 | 1,196 (164) | 17,372 | 0 |
| cbd2e7e | 41 | yes | 217,809 | 98,579 | 1,156 (219) | 10,360 | 0 |
| d4cbe5d | 51 | no | 291,952 | 140,753 | 1,253 (159) | 23,904 | 0 |
| d4cbe5d | 51 | yes | 237,152 | 106,578 | 1,202 (180) | 14,434 | 0 |

Two earlier runs failed for mistakes in the audit: it parsed a metric wrongly, and its role test used one
token with two keys. Seed 21 without a witness never started, because another program held five of its ports;
the audit now checks them first.

After the last change to the core, the audit ran once more at a806331, on an 8-vCPU VM: 286,529 and 250,233
requests, 30 faults, no violation.

## After chunked values, cached scans and the faster handover

The audit had three gaps. It never read a large value back; its only range was in a partition too large for the
cache of key lists; and no fault moved a leader on purpose. Appending does not suit values of megabytes, so five keys
are overwritten with unique values instead. A value's write and its reads must be consecutive in a linearization, so
two values that each precede the other, in real time or on one connection, are a violation. The history holds a label
for each value, and the client compares every byte.

On 3 cores of a shared 32-core AMD EPYC VM, with volumes on tmpfs. Each completed row has 18 faults and 21 checks
(20 at 2bc2fc9), which each failed on a falsified history.

| Commit | Seed | Witness | Requests | Successful | Appends of unknown outcome (applied) | Register writes: successful, unknown | Refusals checked | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2bc2fc9 | 61 | no | 611,885 | 202,420 | 1,754 (374) | 2,392, 96 | 17,251 | 0 |
| 2bc2fc9 | 61 | yes | did not complete | | | | | not checked |
| 5b56d27 | 71 | no | 871,063 | 190,700 | 1,692 (381) | 1,725, 168 | 12,645 | 0 |
| 5b56d27 | 71 | yes | 842,481 | 173,336 | 1,873 (511) | 1,496, 211 | 8,196 | 0 |
| cfa2a2a | 81 | no | 558,040 | 173,884 | 1,477 (243) | 1,967, 67 | 20,376 | 0 |
| cfa2a2a | 81 | yes | 554,553 | 162,620 | 1,459 (342) | 1,928, 68 | 9,546 | 0 |
| 15366d4 | 91 | no | 580,229 | 180,803 | 1,459 (321) | 2,015, 69 | 17,149 | 0 |
| 15366d4 | 91 | yes | 555,086 | 166,421 | 1,565 (330) | 1,944, 76 | 10,966 | 0 |

Seeds 61 and 71 shared their cores with simulations. In the run that did not complete, a retried write of 8 MiB got
no success for 60 s, while processes stalled and the group elected 29 leaders in 70 s. That did not recur once values
were chunked and the election timeout adapted to slow machines; the two changes were not tested apart.

Read without a safety finding: staging and chunks, key lists in the row cache, parallel scans, adaptive hedging, the
early redirect, load shedding, paced deletion and the slowed timers. One consequence was undocumented: a replica of
an earlier build exits at the first entry with a chunk, which the runbook now says.

## After small disks, slowed commits and slow quorums

The audit wrote a few MiB/s, which reaches none of these paths. Four new faults add pipelines of transactions that each
append an element and set 100 kB, so the existing checks see every bulk write. Each row's defect was built into a temporary
server, and the audit failed on it.

| Fault | Promise | Defect | The audit reported |
| --- | --- | --- | --- |
| `overload_leader` | An overload refusal is not applied | After a refusal, the next committed batch is refused too | 290 rejected writes present |
| `pause_majority_briefly` | A leader keeps its term while its quorum is slow | No grace period | `slow_quorum_keeps_term` |
| | It resumes after its writes of unknown outcome | The new session starts at the commit index | 8 versions out of order |
| `corrupt_long_log` | Corruption that only the replay finds loses nothing, and a corrupt index is ignored | The index counts as corrupt data | The group never recovered |
| `wipe_two_beside_deleted_store` | A deleted store is not damage | Its volume counts as corrupt | The group never recovered |
| `slow_followers` | Slowed commits lose nothing when the fast voters die | None. A counter showed 804 delays of a commit, together with `overload_leader`. | |
| `resume_deposed_minority` | A deposed leader that hears a follower serves nothing | None; the check is that of `pause_majority` | |

**A key expired early**, the first violation in a recorded history. A key with `PX 1500` was gone 1,449 ms after its `SET` was
sent. The write executor read the clock once for an entry, and then added requests until its queue was empty. If the thread was
descheduled in between, a later request got the earlier time; a paused leader could so shorten a lease by the whole pause.

| Option | Decision |
| --- | --- |
| Read the clock for each job | Rejected: an entry has one logged time, which the token table uses too |
| A job that arrives over 1 ms after the entry's time waits for the next entry | Chosen. `ExpiryTest.timeToLiveStartsAfterTheArrivalOfARequestWhileTheExecutorIsPaused` fails without it. |

Three mistakes were the audit's own:

- Its first brief pauses reused one leader. After a silence or a recovery, that process waits four election timeouts before it
  stops serving, and then steps down at once, as documented. Each pause now has a newly started leader.
- A snapshot's size halves with a compaction, so one that was too large fitted beside the old store 0.4 s later. The fault now repeats
  its preparation until the store is deleted.
- The first defect for a resumed term only dropped the wait for the commit, and passed. The executor waits too, so it was no defect.

On 5 shared vCPUs of a 32-vCPU AMD EPYC VM. Each cell has the cluster without a witness, then the one with it.

| Commit | Seed | Faults | Requests | Appends of unknown outcome | Overload refusals | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| d01eb4a | 824494 | The earlier 18 | 487,379; 462,770 | 1,521; 1,422 | Not counted | 0; 0 |
| 49016b8 | 234925 | The new 6 | 518,018; 497,748 | 2,469; 2,547 | 8,040; 8,928 | The early expiry, and the first mistake above; 0 |
| 362ce3c | 323637 | 24 | 922,596; 838,389 | 3,725; 4,226 | 6,371; 6,111 | 0; 0 |
| 3f2954a | 446277 | 24 | 830,552; 805,600 | 3,762; 3,876 | 6,933; 6,877 | 0; 0 |
| 1e2434b, on 8 vCPUs | 223813 | 24 | 651,467; 687,565 | 3,862; 4,286 | 6,915; 8,024 | 0; 0 |

The Java client refuses calls by itself, which Python cannot see. At 362ce3c, `bench --writes-per-second 40000 --reads-per-second 60000`
ran for 100 s on one group and 8 vCPUs, while the scheduler injected 17 pauses, kills, restarts, zombies and link cuts. Its 11.0
million operations, with 2.57 million refused writes, had no violation. The median answered write took 7.8 s in that run.

## After the full-disk fixes and the later end of a pass

The README and `guarantees.md` have no new promise, so the audit is unchanged but for the wording of one log line. It ran once, at 4f79a68
with seed 553768, on 5 shared vCPUs of a 32-vCPU AMD EPYC VM. Each row has 24 faults, and 21 checks that each failed on a falsified history.

| Witness | Requests | Successful | Appends of unknown outcome (applied) | Overload refusals | Refusals checked | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| no | 782,633 | 394,693 | 4,138 (359) | 5,838 | 25,129 | 0 |
| yes | 770,783 | 372,683 | 3,680 (446) | 6,375 | 18,514 | 0 |

Only unit tests cover three new behaviors: the epoch of a restored backup, a repeated reply of pairs, and the Java client's inline refusals.

Reading module `storage` and package `server.volume` found no loss of data, but [ways to wait forever for space](small-disks.md#a-disk-without-a-free-block).

### Changed tests

| Test | Change | Judgement |
| --- | --- | --- |
| `HedgingCostTest` | Nine more seeds, the same limits | Stricter |
| `LoadShedderTest` | 5 to 15 ms instead of 20 to 60 at the highest rate | The same tolerance around the new target |
| `ResourceLimitsTest` | Exhaustion and eviction have a test each | Every assertion remains, and three are new |
| The frontend's `FakeReplica` | A queue delay of one minute | No test of the frontend asserted on that delay |
| `SiteScriptsTest` | No interval between rounds, and an assertion on the order | Stricter |
| `CorruptionTest` | No wait for the flush of a dead process | As strict: it cannot compact |
| `ForceRecoverTest` | The two best logs survive, instead of the leader's | As strict. The failed run's logs show the leader at 2:106, and the killed follower at 2:108 |

The audit's own forced recovery keeps the leader's volume too. That is sound, because it follows a read of every key without load, and a
leader applies only what it has synced.

Two tests depended on the memtable's size, which is random from 3 to 4 MiB. A temporary build forced it to about 3 MiB.

| Test | Dependence | Change |
| --- | --- | --- |
| `BackupRestoreTest` | It failed once: a flush split its value over two files, and the backup rightly copied only the damaged one | It expects that file's size |
| `CorruptionTest.logDamageIsFoundAtRestart` | In 1 of 8 forced runs its value was flushed before the kill. It passed, but would not have after a segment roll | It corrupts a value in a new memtable |

Each then passed six forced runs of six.

## Upgrades, restores and the newer fault paths

A separate client and checker ran against native replicas of 6c1150a0, in groups of five with a witness. Release 0.2.0 and the tools ran on the JVM. The checks were those of the appends above,
replays of `RJ.ONCE` tokens, and each index query against the intervals of the hashes' versions. In each such run, the checkers of appends and queries rejected a falsified record.
A preloaded library delayed syncs, failed thread starts, and tore unsynced log writes by sector at a simulated power loss. The store's unsynced files were not torn.

On 4 contended vCPUs of a shared 32-vCPU VM, with volumes on tmpfs, at about 20 to 250 acknowledged appends a second. **No write was lost, and no answer was wrong.**

| Subject | Runs | Appends | Evidence that the path ran |
| --- | --- | --- | --- |
| A roll from 0.2.0, back, forward again, and `finalize-upgrade` | 3, one with TLS and one on 83380723, with 63 faults | 50,162 | Leaders of both releases; 3,778 token replays |
| Moves that 0.2.0 started, with leaders killed at a logged step | 30 moves | 40,807 | Leaders of both releases resumed them |
| The spare voter, while the others are paused, killed, wiped or rolled back | 130 faults | 138,714 | Before 27 of them, one follower had under half the syncs of another. In the rest, that was not shown. |
| All five members lose their last synced batch; two lose up to 20 | 14; 14 | 29,838 | None of the former was reported as corrupt, and all 27 of the latter were. Two such volumes need a `declare-lost`. |
| A recovery beside paused observers, with stale and empty volumes | 44 | 57,266 | Each had a leader under 1 s after the last start; the wait would take 1.5 s |
| Local and partitioned indexes with TLS and moves, under `RENAME`, `COPY`, scripts, expiry and large hashes | 36 faults, 19 builds, 15 moves | 4,567 | 4,943 queries were compared with the hashes |
| Both kinds after `force-recover --from-backup` | 4 | | Each set back 65 to 84 hashes, and emptied some slots |
| `export` of the latest point or a time, from archives that were cut off from groups during moves | 46, and 6 restored clusters with their indexes | 68,882 | Seven copies were made with only one side of a move |
| Dropped large packets, with kills and wipes; one run with TLS | 24 faults | 19,624 | 19 `MTU_FALLBACK` events. All members voted within 35 s of each fault's start. |
| Failed thread starts, on 83380723 | 16 faults | 53,027 | 35 failures and 15 exits |
| A replaced volume returns; SIGTERM beside two silent members; on 83380723 | 21; 8 | 102,310 | 32 `JOIN_DEFERRED` and 8 `STOP_DELAYED` events |

Not reached: full queues of the worker pools, the dismissal of a deferred process, the Java client across the upgrade, `add-groups` and `remove-group` around a restore, and high rates.

### A failed thread start blocked the exit

During `verify`, `DigestRegistry` takes a store lease and then starts a thread. If that failed, the process began its exit with code 70, and waited for the lease for ever.
It kept its volume and ports, logged nothing, and passed `/probes/started`. That happened in three runs of three, and in none of three without the fault. Two earlier guesses, the offloaded write executor and the size queries, did not reproduce it.

| Option | Decision |
| --- | --- |
| Release the lease when the start fails | Rejected: by reading, `SnapshotReads` leaks its snapshot in the same way, and so may later code |
| Apply the 10 s bound of SIGTERM to every exit | Chosen. It polls on the JDK's timer thread, which exists before any failure. `ThreadLimitTest` fails without it. |

The first version lost its last log line in one run of ten, because the log's writer needs a thread too. It now writes that line directly.
RocksDB aborts if it cannot start a thread, and the native runtime exits with 13 if it cannot at its start. Both only end the process.

## The shutdown mark, the heap's chunks, paced reads and the relay

A new client and checker ran against native servers in groups of five, on 8 vCPUs of a shared 32-vCPU AMD EPYC VM at a load average of 55 to 115. Volumes were on tmpfs, except in three runs. Packets were dropped with nftables.
Clients sent pipelines of `APPEND` and `GET` to a few unevenly chosen keys. The checker took each write's index from the key's final value, and checked replies, refusals, duplicates, holes, and the order in real time and on each connection.
It rejected a falsified loss and a falsified stale read in each run. Further readers sent to every member without waiting, so that a paused leader held reads that began after its successor's writes.

**No run under load lost a write or answered wrongly. Scripts that were written from the code showed these faults:**

| Fault | With the trigger; without | Outcome |
| --- | --- | --- |
| The shutdown mark [hid batches](native-restart.md#the-end-mark-was-removed) that made a voter's volume corrupt at its next crash. Three such volumes stopped the group. | 3 of 3; 0 of 3 | The mark was removed. The same copies were then reported at once, and the group recovered, in three runs of three. |
| A pipeline of ioredis was applied as 1, 2, 4, 3, when a former leader's late `MOVED` was read between two `ASK` replies of a probe | 6 of 6; 0 of 6 | The probe [was removed](client-profiles.md#sixth-decision-no-probe-before-a-redirection). The order was then right in six runs of six. |
| Without the probe, [another call's refusal](client-profiles.md#the-failure-of-another-call) let a resent command be relayed past a redirected one | 3 of 3; 0 of 3 | Fixed, and right in three runs of three |
| So does another call's failure after the slot has returned | 3 of 3; 0 of 3 | A known issue |

| Subject | Commit | Faults | Acknowledged appends | Evidence that the path ran |
| --- | --- | --- | --- | --- |
| Two of the three holders of the last writes get one of 18 damages, and the group restarts with the intact holder last | 8b283357 | 118 rounds, half with a witness and on ext4 | 111,266 | All 590 clean stops left a shutdown mark. All 133 volumes that had to be reported as corrupt were. Of 14 with an old mark, an old identity and a hole at the mark, 8 were accepted. |
| SIGKILL of all five within 0.5 s of a start after a clean stop | 8b283357 | 580 kills | In the row above | 100 came before the volume was open. No volume was reported as corrupt. |
| Concurrent syncs of a fresh copy, each delayed by up to 40 ms | fd68d364 | 30 starts | 10,656 | In 15, every file was synced before the new generation, on 8 to 10 threads in all. In 15, a failed sync gave exit code 4 before it. |
| Paced reads beside paused, cut-off, deposed and duplicated leaders | 8b283357, fd68d364 | 148 | 244,714, and 1,013,181 reads | The leader's busiest thread waited for a CPU over twice as long as it ran before 126 faults, and once to twice before 22. A successor served during 88. |
| Quick repeated rolls | 8b283357 | 105 restarts | 269,800 | 27 stopped the leader. No outcome was unknown. |
| Descriptor limits of 64 and 256, with floods on all three ports, kills and wipes | 8b283357 | 65 | 238,141 | 509 reads met the limit of clients. No process exited by itself. |
| A replaced volume returns, while its replacement, the leader or the group is killed | 8b283357 | 34 | 619,468 | 23 were dismissed, and 11 superseded. No replacement exited by itself. |
| ioredis with TLS and three users, while a slot moves back and forth and its target's leader is killed, paused or stopped | 8b283357, fd68d364 | 53 moves, 41 faults | 711,672 | In the last run, 5,019 calls were relayed, and 789 were in flight at a fault. No write of the read-only user was applied. |
| The same without the probe | 6df3c15b, 287e9223 | 40 moves, 18 faults | 504,388 | 7,321 calls were relayed |
| Two groups, directly and through a gateway: kills of members, groups and the site, stops, pauses, partitions, wipes, swaps, rollbacks and zombies | fd68d364, 366e4006, 287e9223, 6ececeab | 459 | 4,684,951 | 161 recoveries. In 22 faults, two voters went back to copies without a history. |

The library resends the calls on a closed connection, so those were checked only for their acknowledged index.
In 18 moves without a fault or the probe, a client with one caller and no refresh failed 17 calls, and one with four callers 114, some by overload. One with a refresh failed calls only in an overload.

**Large values.** On 8b283357 with the least memory setting of 512 MiB, 18,098 writes of 100 KiB to 8 MiB and 70,931 reads ran beside kills, wipes and transfers. Every byte was right.
A third of the writes were gaps that `SETRANGE` must fill with zeros, and no other value had a zero byte in its body. A process peaked at 295 MiB of anonymous memory, and fell to at most 67 MiB when idle.
So it was on 366e4006 with 2 GiB, for 11,464 writes and 48,642 reads, at a peak of 522 MiB. How many chunks were reused was not counted.

**Lettuce's `keysLegacy`** listed 30 fixed keys of three groups 50 times a second.

| Faults | Commit | Exact; failed; wrong |
| --- | --- | --- |
| 10 leaders down, paused, cut off from gossip or at new addresses | 8b283357 | 19,422; 22,803; 0 |
| 4 restarts of the cluster at new addresses, which was a known issue | 8b283357 | Wrong after each |
| 25 such restarts | fd68d364 | 100; 18,438; 0 |
| 6 restarts of one group at new addresses | fd68d364 | 8,869; 12,850; 0 |

Once, in the 25 restarts, the library completed no call for about 40 s. It used its default refresh sources, not the manual's. That was not investigated.

Not reached: a memory limit of a cgroup, a power loss that drops unsynced data, Lettuce 6 itself, blocking commands and `WATCH` through the relay, and high request rates.
