# Release checks of 0.3.0

A model ran these from fresh clones, with the native executable. It had written none of the code, and then made the two fixes below.
They ran on 8 of the 32 vCPUs of a VM whose load average was 45 to 120, mostly several at once, so their latencies are no figures. None lost a write or found a wrong answer.

## Results

| Check | Commits | Result |
| --- | --- | --- |
| The README's `cluster up` example, with a restart | 8b283357, 49fb2b46, 3575018b | Passed |
| The archive, with its checkout moved away: that example, and `demo` | The same | Passed |
| `demo` in the checkout | 8b283357, 3575018b | Passed: 62 and 64 faults |
| `bench --groups 4 --scenario rolling-restart-faulty` | 8b283357, 3575018b | 81 and 76 restarts, no failed request |
| A group on old copies that starts before its observers; two rollbacks beside an empty volume; a group without any log | All three | Passed, and so did their controls |
| [The audit](#the-audit) | 49fb2b46 | Two clusters passed, and one timed out |
| | 3575018b | All passed: 3.4 million requests |
| [Rolling upgrade](#upgrades) from 0.2.0 | 8b283357 | 747,164 operations, no failed request |
| | 3575018b | 746,610 operations; the client refused 64 as overload |
| [Data](#upgrades) of 0.1.0, ad7e6fde and 0.2.0 | All three | Equal |
| Valkey 8.0.1's tests at a gateway | All three | 1,346 passed, 220 do not apply, none failed |
| 24 unmodified applications and libraries at a gateway with a namespace, such as BullMQ, Sidekiq, Celery, Redisson and Spring | All three | All passed |
| The 19 of them that support a cluster, and 9 order and migration jobs, without a gateway | 3575018b | All passed |
| A checked history of 60 s with swaps, rollbacks, crashes at a sync and moves; long transactions beside leader changes | 3575018b | Passed |
| [122 scripts of earlier bugs](#scripts-of-earlier-bugs) | 8b283357; two on 49fb2b46 | 119 passed, 2 show known faults of libraries, 1 is obsolete |
| [14 scripts of incidents and operations](#incidents) | 8b283357; two runs on 49fb2b46 | 12 passed, 1 passed only on idle CPUs, 1 failed |

On the last code, 6ececeab, the README's example, `demo` (69 faults), the faulty roll (78 restarts), the three recoveries, the 24 and 28 applications and the rolling upgrade (345,978 operations, no failed request) passed again.
So did the archive and another rolling upgrade, on a commit that differs from it only in the journal. The data of the three releases and Valkey's tests passed there too, with the same counts. The scripts of earlier bugs and incidents were not repeated.

Not run: the stress tests of connection limits and overload, and their history with forced recoveries.

## The audit

The timeout was the audit's own fault. A slow copy of a volume kept a member paused for over 3 s, so it became a learner. `hide_last_holder` then paused two more, and waited for a write without a quorum.
With 5 s added to each pair of copies, that happened in two of three clusters.

| Wait before the further pauses | With slow copies |
| --- | --- |
| Each member's `/probes/ready`, as `swap_and_roll_back` did | Failed in 3 of 3: a resumed member does not yet know of its demotion |
| The leader reports two spare voters | Failed in 1 of 3: a resumed former leader still reported them. The full audit of 3575018b had this wait. |
| **A write, and then every member that reports spare voters has two** | No such timeout in 11 faults |

In the last of those runs, one recovery did not commit: [a compaction before the core's start was dropped](bugs/compaction-before-core-start-is-dropped.md). That bug of the server is fixed.

**On 6ececeab,** two clusters passed, and the third timed out in `swap_and_roll_back`, without a violation. The audit's write went to the paused member twice, and each attempt took its timeout of 2 s, so that member became `ABSENT`.
The group then had four voters, two of them on swapped volumes, and waited. That is required: after a recovery without those two, a rollback of the other two voters would lose its writes within the fault bound.
The write now goes to the leader first.

With that change and the same seed, the clusters without a witness and with an untrusted one passed. The third, which had passed before, timed out in `overload_leader` without 1,000 refusals as overload in 90 s; its history was not checked.
Its group had a leader throughout, and why it refused too few was not examined. So each cluster has passed on that code, but not all three in one run.
The audit now checks its history after a timeout too. A leader refuses a write only after it has waited for 1 s, so that fault needs a machine that writes its 205 MB in flight more slowly. That is a guess at the cause: one later run, on three contended cores, got 4,257 refusals.

## Upgrades

Two groups of five were rolled forward, back and forward again, finalized, given a move and rolled once more, under two checked loads of 0.2.0's Java client. All records, 16,000 to 19,000, were equal after a cold restart.
The run with refusals shared its CPUs with two audits and other checks. Its longest stalls, of 1.7 and 2.3 s in the order load, came during the roll back to 0.2.0.

Each earlier build wrote 2,059 strings and hashes of up to 8 MiB, with expiry times and a token, and was killed. This build opened the volumes, also after `finalize-upgrade` and a move, and restored the backup both as a new cluster and into the live one.
For ad7e6fde and 0.2.0, it also restored two points of an archive that spans a move, and imported an export; 0.1.0 has neither. Every key, value and expiry time was compared with what the client had written, and on the volumes every version too.

## Scripts of earlier bugs

They were written for ad7e6fde. 93 passed as they are, or without the setting `leaders.warm_up`; whether each still reaches its trigger was not checked.
One passes only because `claim-slots` no longer exists. [Jedis's pipelines](bugs/jedis-pipeline-fails-in-rolling-restart.md) and [redis-py's commands without a key](bugs/keyless-commands-after-handover.md) still get errors.
The two moves under load that had failed on saturated CPUs passed with the eight CPUs to themselves, beside a soak at the lowest priority.

26 were outdated, and passed after a port. They had no second reader, and were not run against the builds that had the bugs.

| Scripts | What had changed | Port |
| --- | --- | --- |
| 8 | `claim-slots` is gone | Rebuild the group, or run a ballot |
| 5 | `force-recover` waits for every stopped process, and a recovery for an outdated member's own volume | Start them, name them, or declare the loss |
| 5 | `changes --cursor-file` refuses a pipe | A file, or `--print-cursor` |
| 5 | 0.1.0 no longer runs beside this release | 0.2.0, or an upgrade with a stop |
| 2 | The server closes a connection after a refused or redirected write | Reconnect |
| 1 | A member refuses to reload a certificate without its host name, so the client still saw the valid one, and the script reported a missing host name check | Restart the members. The client then refused them. |

## Incidents

These passed: full volumes, an appended secret, an expiring authority, a certificate without its host name, forms of PEM files, half-open clients, 2,000 TLS clients at once, a paused peer,
the audit log of `FLUSHALL`, a restart in a zone outage, a restore with the archive, and a returning machine.

- An `MSET` of 14 MiB at 1,000 Mbit/s cost one election in four attempts, beside the rolling upgrade's load and other scripts on the same CPUs. With those CPUs to itself, on 49fb2b46, it cost none. Each is one run, so load is only the likely cause.
- After a cold restart with one member's packets of over 1,400 bytes dropped, writes resumed after 22 s, and the script allows 15. The [fallback to small segments](bugs/coordinator-cannot-replicate.md) took 17 s when it was built.
