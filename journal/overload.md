# Refusing in overload

## Problem

At twice the top throughput the group kept its throughput and its leader, but the median request took
800 ms, and `orders` reads up to 3.9 s. The server refuses writes that have queued for 1 s, so the first
guess was that it lacked the same rule for reads. But it accepts only 4,096 requests per connection and
then stops reading. The delay was the client's own queue: 65,536 calls per connection, divided by the
throughput.

## Options

| Option | Verdict |
| --- | --- |
| The server refuses reads from a connection that stays at its limit | It cannot tell that from a long pipeline, which must not fail, and refusing a cached read costs nearly as much as answering it. Not built. |
| A smaller `maxQueuedCalls` | The right size depends on the request: 4,096 calls are 10 ms of `GET` and 250 ms of range reads. A burst or a failover would fail calls. |
| Refuse whenever the oldest call has waited 100 ms | Fails closed loops with large values, and every call during a leader's pause. Not built. |
| **Refuse once a long backlog keeps growing although replies arrive** | Chosen: only an open loop above capacity does that. The first version then allowed 100 ms of work. |

## Measurements

`bench --scenario overload --duration 20s`, `key-value`, one run each. These percentiles count a refusal as
infinitely slow, so they are not those of the answered requests; the report has had both since.

| Version | Machine | Top | Answered in overload | Read / write p50 |
| --- | --- | --- | --- | --- |
| Shedding starts after 1 s | 8 busy vCPUs | 103,000/s | 132,000/s | 1,196 / 99 ms |
| After 500 ms | 32 idle vCPUs | 494,000/s | 679,000/s | 322 / 778 ms |

In the first row, the backlog from before the shedding took most of the 5 s phase to drain. In the second,
the suspect is that one window without a refusal ended the shedding; it now ends after a second without
one. The overload also answered more than the "top", because 1,024 outstanding requests did not saturate
the group. The scenario now uses 4,096. [first-release.md](first-release.md#all-events-against-etcd) has the result.

## A collapse in the client

With that, on 8 busy vCPUs and tmpfs, the offered load was 550,000 to 610,000 requests/s:

| Version | Top | Answered in overload | Median answered read |
| --- | --- | --- | --- |
| As above | 305,000/s | 27,000/s | 5.3 s |
| The limit allows for slow passes of the I/O thread | 275,000/s | 9,800/s | 5.2 s |
| And the thread reads after every 1,024 submitted calls | 274,000/s | 127,000/s | 0.56 s |

The first guess was that the limit spiralled down, as it does in a model when one pass takes longer than the
100 ms target. But the second run collapsed without any shedding. The thread routed or refused whole inboxes
of 65,536 calls, and read no replies in between.

## Admission on the caller's thread

That still answered only 53 to 81% of the top on 32 idle vCPUs. The I/O thread built a stack trace for each
refusal, the shedder did not count its inbox, and separate limits let writes displace reads: on 8 vCPUs writes
kept 95% of their top rate and the total 40%.

Now `Backlog` counts a call from submission to completion, `OverloadDetector` looks at growth and delay, and
`LoadShedder` gives overloaded reads and writes one limit. Callbacks are refused on the calling thread. Futures
and nested submissions were [at first](#recursive-retries) refused on the I/O thread. These changes
were measured only together.

The limit never falls during an overload. Throughput times a target delay spirals down whenever the latency
without queueing exceeds the target. If the throughput stays below half its initial value, shedding ends instead.

32 idle vCPUs (AMD EPYC), `bench --scenario overload --workload key-value --keys-per-group 10000 --preload
--warm-up 5s --duration 8s`, so 2 s of overload. Every run is listed. The variants of a series ran in turn.

| Series | Variant | % of the top | Median answered read, ms |
| --- | --- | --- | --- |
| 1 | Before | 53, 81, 56 | 705, 229, 533 |
| 1 | New admission; the unsent backlog fails when shedding starts (commit a5ebd41) | 75, 72, 77 | 50, 51, 51 |
| 1 | That, and a pass routes the whole inbox | 44, 74, 64 | 96, 54, 51 |
| 1 | That, and detection in 240 ms instead of 500 | 65, 76, 79 | 65, 48, 52 |
| 2 | New admission; the backlog drains | 55, 58, 72 | 338, 344, 90 |
| 2 | That, and calls behind 512 others wake the I/O thread after 1 ms | 54, 88, 85 | 277, 142, 73 |
| 2 | The 1 ms delay; 2,048 unsent calls fail per 10 ms | 71, 80, 79 | 55, 54, 49 |
| 2 | **The 1 ms delay; the backlog drains; detection in 240 ms** | 87, 83, 87 | 59, 60, 63 |
| 2 | Control: the closed loop continues | 96, 108, 109 | 7, 4, 5 |

Failing the unsent backlog was a wrong guess. On 8 vCPUs it blocked the I/O thread for about 400 ms, and it
needs a limit on requests in flight, which caps the throughput of a slow network. The 1 ms delay came from a
profile: in an open loop, `send` was 22% of the I/O threads' time, and waking them 10% of the callers'.
Fast detection would refuse ordinary bursts, so it applies only above an excess of `maxQueuedCalls`.

The final version against the first, in turn, on 8 vCPUs of a busy machine, tmpfs, `--warm-up 4s`. In the
3 s rows the top varied up to fivefold between runs and includes JIT compilation, hence shares above 100%.

| Workload | Overload | % of the top, before | After | Median answered read / write in ms, before | After |
| --- | --- | --- | --- | --- | --- |
| `key-value` | 5 s | 53, 39, 35 | 95, 92, 84 | 573 to 631 / 496 to 537 | 65 to 70 / 14 to 24 |
| `key-value` | 15 s | Not run | 74 | | 72 / 15 |
| `orders` | 3 s | 69, 75 | 110, 128 | 198, 201 / 786, 510 | 66, 120 / 49, 28 |
| Writes only | 3 s | 96, 122 | 131, 110 | Writes 122, 67 | 65, 54 |
| 16 KiB values | 3 s | 157, 129 | 112, 113 | 181, 725 / 1,360, 1,933 | 59, 64 / 53, 28 |

The 15 s run misses 80%. In profiled runs all 8 vCPUs were busy, and the generator's sending threads took 1.5
to 1.9 of them. One 16 KiB run had a new term; its logs were not kept, so the cause is unknown. The p99 of
answered reads stays at 270 to 830 ms, from the backlog before detection.

## A shorter queue

On other VMs that version answered only 64, 86 and 70% of the top. CPU time per thread and collector logs, from six runs of the
32-vCPU command above, three of them on tmpfs:

| | Top | Overload |
| --- | --- | --- |
| Share of the time in which G1 paused the leader | 4 to 6% | 11 to 37%; median 28% |
| The generator's cores | 3.0 to 3.3 | 7.2 to 11.9 |
| Of those, its sending threads | 0 | 4.5 to 7.6 |

No thread was saturated. 40 ms of work are about 28,000 requests, the leader decodes all of them, and every young collection copies them.
The refusal path was the first suspect, but the sending threads' profile was flat: waking the I/O threads had 9 to 13%, and `submit` 5 to 8%.

| Series | Variant | % of the top | Median answered read, ms | Leader's pauses in 1.6 s, ms |
| --- | --- | --- | --- | --- |
| 1 | The server decodes 4,096 requests, not 32,768 | 110, 86, 82 | 54, 93, 81 | 130, 141, 119 |
| 1 | The client admits 10 ms of work | 50, 93, 89 | 31, 12, 13 | 283, 161, 218 |
| 2 | 40 ms | 54, 103, 84 | 113, 45, 49 | 258, 403, 402 |
| 2 | 20 ms | 61, 103, 95 | 42, 28, 29 | 203, 195, 269 |
| 2 | 10 ms | 93, 86, 92 | 13, 11, 15 | 243, 210, 219 |
| 2 | 10 ms, and delayed wake-ups from a backlog of 64 | 74, 96, 99 | 12, 12, 14 | 277, 226, 178 |
| 2 | 10 ms, and four collector threads | 94, 90, 101 | 12, 12, 13 | 160, 169, 120 |
| 2 | 10 ms, and transparent huge pages | 90, 100, 98 | 13, 13, 12 | 167, 148, 189 |
| 3 | Before | 61, 75, 66 | 77, 55, 62 | |
| 3 | **1,024 calls, within 10 to 40 ms** (chosen), with the next section and [the core's flush](core-thread.md#the-flush-starved-the-sockets) | 94, 95, 86 | 13, 12, 14 | |

With the server's lower limit, reads fell to a tenth until the clients shed, apparently because writes took all of it. A fixed 10 ms seemed to cost a slow
group: on 8 busy vCPUs with `--peer-round-trip 5ms` it answered 90, 97 and 117% against 111, 94 and 139%. The collector's cost depends on the number of
requests, so the chosen limit is a number, and nothing changes below 25,600 calls/s per I/O thread.

Single runs still miss 80%. Most bad ones were among a VM's first, with more system time and more waiting for the host. Page faults on memory that the VM
had never touched are the suspect; that was not confirmed.

The scenario's first phase had a write p99 of 19 to 25 ms afterwards, against 12 to 17 on an earlier VM. That is no regression: the script starts the closed loop
before it ends that phase. With the two steps swapped in a throwaway patch, the p99 was 5.8, 6.3 and 5.3 ms before these changes, and 6.0, 5.2 and 5.5 after.
Those runs answered 75, 70 and 78% of the top before, and 138 (of a disturbed top), 81 and 82% after.

The script now starts the phase first. Alternating with 0238234, that phase's p99 was 5.5, 4.6 and 4.9 ms against 13, 12 and 11. The overload phase answered
79, 98 and 106% of the top against 150 (of a disturbed top), 78 and 91%, so in this series the gain in throughput is within the noise. The gain in latency is not:
the median answered read took 13, 13 and 19 ms against 51, 54 and 48.

## Recursive retries

A refusal on the calling thread recurses if its callback retries. There were three guards: futures always went to the I/O thread, so did nested
callbacks, and the inbox held at least 65,536 calls. A future that was retried while the inbox was full still recursed without a bound.

| Option | Verdict |
| --- | --- |
| A depth counter or a trampoline | Misses futures: a dependent action of a failed future runs after `submit` has returned |
| Every refusal on the I/O thread | The cost that admission on the caller's thread removed, and an unbounded inbox |
| **Every 31st refusal of a thread goes to the I/O thread** | Chosen. The inbox grows at that fraction of the refusals while a callback blocks the I/O thread. |

## Many clients

A temporary driver ran 100 clients in one JVM against a group on 2 or 3 vCPUs, with 1 KiB values and 80% reads.
Each backlog stayed below 4,096, so no client shed, and the overload outlasted its cause: 5 s later, writes
still took 7 s or timed out.

| Cause | Fix |
| --- | --- |
| A write that the leader refused came back with a token that later ones had overtaken. All three stack samples of the write executor were in the range lookup for such a token. | A new token if no attempt was ambiguous; no retry while shedding |
| Small backlogs | Detection from 64 calls, at a delay of 750 ms |
| Each connection gets its answers in rare batches, so four consecutive windows seldom grow | Other windows only decrement the count, and not while the delay is long |
| Clients that shed lose throughput to those that do not, and so stop shedding | Faster detection within 5 s of an overload |
| Leaders stalled and lost their term. The suspect is garbage collection of up to 4,096 decoded requests per connection, but other jobs also saturated the machine. | 32,768 decoded requests in total, plus 256 per connection |

With all of these, three runs of 16 s had no election, and a write p99 of 7 to 9 ms 5 s later. Over 2 s
intervals the median read was 35 to 420 ms, except for 0.9 and 1.3 s at the onset of two runs. The offered load was
only 1.1 to 1.5 times the answered one, because the top was measured on a cold group. Of three runs before, two
had over 70,000 timeouts, and one never reached overload. The same clients' calls to a second group, on other
vCPUs, had no failure and a p99 of 8 to 69 ms; with a single client, 7 to 16 ms.

## What must not be refused

`bench --concurrency 60000 --warm-up 0s --duration 6s` had over a million refusals, in the first version too. The likely
trigger: a closed loop's calls accumulate on its slowest connection, whose backlog therefore grows. A window now
counts only if the client's total grew as well, and three runs had none. A loop that takes over 500 ms to reach
its concurrency can still look like an overload, and prompt retries then keep the shedding on.

`rolling-restart-hot`, `rolling-restart`, 64 concurrent 1 MiB values, and `leader-kill` and `leader-pause` at 25,000
requests/s had no failed request, in one run each.

## Stock clients

They get backpressure, and bound their own queues or not. With 200 plain RESP connections that each kept 4,000
`SET`s in a pipeline, 40 to 49% got `NOTAPPLIED the leader is overloaded`. Another connection's median `GET`
took 180 to 300 ms, and 1 ms again 5 s later, with no election. That was before the limit on decoded requests.

## The resulting thresholds

The client detects an overload
of a group's reads or writes when their backlog, and its total one, keep growing although replies arrive:

| Growth of the total backlog | For | Lowest latency |
| --- | --- | --- |
| More than `maxQueuedCalls` | 250 ms | Any |
| More than 4,096 calls; or any, within 5 s of an overload | 500 ms | Above 100 ms |
| Any | 500 ms | Above 750 ms |

It then admits the calls of twice the latency without load, plus a queue of 1,024 calls per I/O thread, but at least 10 ms and
at most 40 ms of work.
