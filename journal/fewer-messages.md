# Fewer messages in an average group

## Problem

At 150 writes/s and 625 reads/s almost nothing is batched, so a group's cost is its wake-ups ([average-group.md](average-group.md)). With native servers, a rolling restart of 48 groups keeps
32 vCPUs 94% busy, and a core thread waits for a CPU four times as long as it runs. The aim was 0.4 of the cores of 4e782122, without leases and without giving up a defence.

A profile of the native core threads has 52% in the kernel, and no Java method above 0.7%. So the codecs and the transport were left alone: only fewer messages can gain much.

## Options

| Option | Verdict |
| --- | --- |
| Three of six voters confirm a read if the witness is not trusted | **Unsafe**; see below |
| Three of six commit | It loses a write in `START_WITNESS_AFTER_THREE_DAMAGED_HOLDERS`, and a witness could no longer vouch for an empty volume. Not built. |
| One follower gets batches of 16 entries, or a heartbeat interval's, and all entries once a commit is late | No gain where the CPUs are the limit, but [probably one on a saturated disk](#batches-on-a-saturated-disk). [Built later](congested-disks.md) for that case. |
| A read round waits up to 4 ms for an append, always | Rejected: on an idle machine the read p50 rises from 0.7 to 2.6 ms, and a single client's reads would take 4 ms each |
| **The same, only while the leader's machine is saturated** | Chosen |
| Ask the witness at once while no data voter is spare | Built and rejected: 1 to 4% of the p99, for up to one witness sync per write |

Commit 3ad97aae has the batches, the pacing and the earlier witness behind environment variables, and e3202226 removes them.

## Reads need the witness's share of the quorum

We expected that only a trusted witness requires a fourth confirmation, and that trust would therefore have to become committed state. That held for 0.2.0.
Now an untrusted witness also vouches for a member on an empty volume, whose earlier process may still run behind a partition. With two cloned members beside it, which is within the fault bound, a recovery
prepares none of three running voters. The mutant `READ_CONFIRMED_WITHOUT_UNTRUSTED_WITNESS` gives a stale read in `READ_FROM_THREE_BESIDE_EMPTY_VOLUME`.

## Measurements

One native group on three vCPUs of a busy AMD EPYC VM, with `benchmarks/group-cost.py steady`, in alternating runs of 8 s. The disk and the host's cores were shared, which hides differences of under 0.1 cores.

| | Cores | Context switches/s | Write p99, ms | Read p50, ms |
| --- | --- | --- | --- | --- |
| Unchanged | 0.63, 0.71, 0.67 | 10,085, 9,812, 8,876 | 5.9, 6.4, 16.3 | 0.60, 0.74, 1.33 |
| One follower in batches | 0.67, 0.68, 0.66 | 8,505, 8,863, 8,978 | 7.8, 6.4, 8.6 | 0.74, 0.74, 0.72 |
| Paced rounds | 0.64, 0.73, 0.60 | 8,441, 8,771, 8,832 | 6.3, 6.1, 7.6 | 2.58, 2.74, 2.53 |

48 native groups on an otherwise idle 32-vCPU AMD EPYC VM, on tmpfs, with 240 restarts in 15 s: `bench --groups 48 --scenario rolling-restart --restart-interval 3s --warm-up 5s --duration 15s`.
No run had a failed request or a violation. The p99 follows the CPU time that the host withheld, so the runs are sorted by that.

| Withheld, s | Variant | Cores per group | Write p50 / p99, ms | Worst group's write p99, ms | Read p50 / p99, ms |
| --- | --- | --- | --- | --- | --- |
| 0.9 | Both | 0.520 | 4.3 / 13.9 | 17.5 | 4.9 / 13.8 |
| 1.1 | Unchanged | 0.543 | 5.1 / 18.6 | 22.0 | 4.3 / 18.0 |
| 3.4 | Both | 0.506 | 4.6 / 18.0 | 21.6 | 5.2 / 17.9 |
| 4.8 | Batches | 0.534 | 5.4 / 22.0 | 27.4 | 4.4 / 21.4 |
| 8.0 | Paced | 0.522 | 5.2 / 17.8 | 23.7 | 5.8 / 17.9 |
| 9.4 | Batches | 0.520 | 6.6 / 23.8 | 30.3 | 5.4 / 23.0 |
| 18 | Paced | 0.505 | 6.8 / 30.1 | 46.6 | 7.1 / 29.3 |
| 21 | Unchanged | 0.527 | 7.8 / 31.2 | 41.5 | 6.8 / 31.1 |
| 36 | Both | 0.489 | 6.6 / 32.5 | 43.3 | 6.8 / 30.5 |
| 130 | Unchanged | 0.481 | 24.8 / 211 | 322 | 23.2 / 211 |

Pacing saves about 4% of the cores, and its lower p99 is suggested but not established by two runs. We had expected 13%.
A saturated machine batches by itself: a thread that waits for a CPU finds several messages when it runs.

The witness was compared in the simulator, at a round trip of 2 ms and syncs of 1 ms, with three seeds. The write p99 in ms:

| | Steady | Rolling restart | One member down |
| --- | --- | --- | --- |
| After the hedge delay (kept) | 5.59, 5.56, 5.74 | 5.97, 6.11, 6.02 | 6.63, 6.58, 6.68 |
| At once | The same | 5.92, 5.88, 5.99 | 6.32, 6.38, 6.46 |

So the protocol itself adds 5 to 10% to the p99 of a rolling restart. Any more comes from the CPU time and the syncs of the starts.

## Batches on a saturated disk

We first rejected the batches from runs on tmpfs, where a saved sync is free. They were then compared alone, on top of the paced rounds and of one flush per batch, with 24 native groups on one virtual disk of
the same kind of VM: `bench --groups 24 --scenario rolling-restart --restart-interval 4s --warm-up 5s --duration 20s`. The runs alternated, each with 120 restarts and without a failed request or a violation.

| | Every follower at once | One follower in batches |
| --- | --- | --- |
| Worst group's write p99, ms | 41.5, 29.1, 32.5 | 17.7, 23.9, 21.2 |
| Write p50, ms | 13.1, 11.8, 13.1 | 5.8, 8.4, 8.1 |
| Cores per group | 0.80, 0.80, 0.79 | 0.80, 0.80, 0.80 |
| Thousand device writes/s | 42, 48, 46 | 52, 45, 47 |
| CPU time that the host withheld, s | 95, 61, 94 | 8, 43, 39 |

Every pair favors the batches. But the host also withheld less in those runs, and these runs cannot tell whether that is a cause or an effect. The device is saturated either way.

The batches are not ready. With them always on, two cases of `DegradedMemberTest` fail, probably because the batched follower's health samples change, and they [raise the p99](hedging.md#rejected-batching-the-appends-to-the-fourth-follower) on a slow network.
The next step is to enable `SpareVoter` only while the leader's own syncs take several milliseconds. Batching the witness's updates was not tried.

## Left

The aim is missed. The C model of this protocol, without a database or a witness, already needs 0.44 of the cores of 4e782122, and its cheaper variants need the quorums that are unsafe.
An idle native group uses 0.08 cores, in 470 wake-ups/s. Slower heartbeats would lengthen the failover, and were not tried.
