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
| **Refuse once a long backlog keeps growing although replies arrive** | Chosen: only an open loop above capacity does that. `LoadShedder` then allows 100 ms of work. |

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
the group. The scenario now uses 4,096. [Performance](../docs/performance.md#restarts) has the result.

## A collapse in the client

With that, on 8 busy vCPUs and tmpfs, the offered load was 550,000 to 610,000 requests/s:

| Version | Top | Answered in overload | Median answered read |
| --- | --- | --- | --- |
| As above | 305,000/s | 27,000/s | 5.3 s |
| The limit allows for slow passes of the I/O thread | 275,000/s | 9,800/s | 5.2 s |
| And the thread reads after every 1,024 submitted calls | 274,000/s | 127,000/s | 0.56 s |

The first guess was that the limit spiralled down, as it does in a model when one pass takes longer than the
100 ms target. But the second run collapsed without any shedding. The thread routed or refused whole inboxes
of 65,536 calls, and read no replies in between. Left to try: refusing on the caller's thread while shedding,
and without a stack trace; and a run in which the generator has its own cores.

Stock clients get backpressure, and bound their own queues or not.
