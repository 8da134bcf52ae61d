# Thousands of connections at once

## Problem

Independent tests of 4e782122 found four situations that did not end by themselves, or cost seconds. The fixes of the first three are in the `connection` module, so a gateway has them too.

All figures are from real processes on eight cores that other work shared, out of 32. They come from one run before and one after, at load averages of 15 to 30 before and 50 to 63 after. The runs did not alternate.

## TLS reconnections

2,000 clients send a `ClientHello` to a leader with RSA-2048 and two cores, give up after 3 s, and retry.

| | Answered | Attempts | Longest pause of a connected client |
| --- | --- | --- | --- |
| Before | 391, none after the tenth second | 21,026 in 40 s | 1.01 s |
| After | All, the last after 20 s | 7,515 | 0.15 s |

Once the backlog exceeded the timeout, the server signed only for clients that had left. `TlsHandshakeQueue` starts one handshake per iteration of a loop, skips closed sockets, and takes the newest first.
Both runs had one new term.

Rejected without a run: a permit for the whole handshake, which silent clients could hold; and the oldest first, which serves each client just before its timeout.
The peer port limits its unauthenticated connections, and the HTTP port all of them, so they have no such queue.

## Dead clients

A host with all of a leader's connections vanishes. Its replacement wrote after 741 s in the original test, and now after 47 s. The kernel's nine probes at 75 s became two at 15 s.
The periodic check closes a connection whose replies have been unacknowledged for 60 s, which keepalive does not cover. `TCP_USER_TIMEOUT` would also close a client that only reads slowly.
A proxy that answers keepalives for a dead client still holds the connection. `status --check` does not report refusals; the log and a counter do.

## SIGTERM with 9,980 connections

Each connection writes every 2 s, and five others every 25 ms. Three stops each:

| | Writes without a reply | Of the five, closed without a reply | Slowest write | Slowest of the five |
| --- | --- | --- | --- | --- |
| Before | 4,098, 3,037, 1,976 | 5, 5, 1 | 2.7, 2.8, 2.0 s | 1.7, 0.9, 0.5 s |
| After | 0, 0, 5 | 0, 0, 0 | 1.7, 0.9, 0.7 s | 0.4, 0.3, 0.3 s |

The drain queued a pass over all connections every 5 ms, closed all idle ones at once, and took a connection for idle that its loop had been too busy to read.
`ConnectionSweep` now visits 32 connections per 5 ms, and the kernel's time of the last input decides. The two changes were not measured separately.
The remaining delay was not profiled. A `move-leader`, which only makes the same clients connect to the successor, cost 0.2 to 0.3 s in these runs.

## A light client among 5,000 heavy ones

5,000 connections offer three times the top rate. Twenty others wait for each reply, and offer 200 writes/s together.

| | Their rate | Median | Refused |
| --- | --- | --- | --- |
| Before | 20/s | 1,075 ms | 36 |
| After | 133/s | 76 ms | 15 |

The scheduler already put light queues first. But a refusal emptied a heavy connection's queue, so its next write counted as light. A queue now counts as backlogged for 2 s after it got more while its first request had waited 50 ms.
Against 5,000 connections that each wait for their replies, a light one still gets only an equal share.

## SIGTERM again, on the native executable

One run of the same 9,980 connections, on four cores at a load average of 64, had a slowest write of 409 and 358 ms in two stops, and of 620 ms in a `move-leader`.
So a stop costs no more than the reconnections that any leader change causes. 55 and 10 writes met the close of an idle connection. Nothing was changed; a [gateway](gateway-ordering.md#measurements) avoids both.

## The delay was garbage collection

The guess above, the CPU time of the reconnections, was wrong. In a profile the collector had a third of the samples. A connection is about 165 objects and 6 KB, all of which stay live,
so the successor ran a full collection each time that its old generation had grown by half, and freed nothing. `HeapSizer` now lets a busy process's old generation grow by up to 256 MiB first.

9,500 connections of a program in C each incremented their own counter every 2 s, on a native group of three. All ran with raised priority on four vCPUs of an AMD EPYC VM with a load average of 95. Three stops each, alternately; no count was wrong.

| | Slowest write, ms | Full collections at the new leader, ms | Longest young collection, ms |
| --- | --- | --- | --- |
| a2d63a79 | 291, 56, 313 | 134 and 259; 75, 217 and 217; 153 and 264 | 69, 67, 60 |
| With the larger allowance | 75, 94, 105 | None | 57, 64, 63 |

The second run of a2d63a79 had a write of 244 ms before the signal instead; its leader had presumably changed by then.

The rest is the young collections, which copy the new connections. A later full collection still takes 0.2 to 0.3 s with so many connections; only fewer objects or a concurrent collector would shorten it.
Two options were not built. Telling the collector the number of connections would couple it to the server. A longer forwarding would not help, since these clients already return over 2 s.
`HeapSizerTest.oldGenerationOfABusyProcessMayGrowFurther` tests the rule, but no deterministic test shows the delay.
