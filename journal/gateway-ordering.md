# Keeping a connection's order through a gateway

## Problem

A gateway shares a few connections to each leader among thousands of clients, and retries a command after a leader change or a slot move. A retry must not overtake
the same client's later command, a failed write must not be followed by a later one, and no write may be applied twice. Stock cluster clients fail all three in some cases.

## Options for the order

| Option | Why not, or why |
| --- | --- |
| Send everything at once, and name each write's predecessor in its token | Replicas need state for each client connection, which must move with slots. A retried read can still see the connection's own later write, so writes would wait for earlier reads anyway. Not built. |
| One upstream connection for each client and group | 20,000 clients and 400 groups are 8 million sockets. Not built. |
| One command in flight for each connection and slot | Correct, but a pipeline on one slot gets one command per commit. |
| **The same, with the waiting commands as one batch** | Chosen. A batch has one token and one commit, so it cannot have a hole, and replicas need no ordering state. A command waits for at most one earlier call. |

A token stores the replies of its batch, reads included. So a replica ends a batch before a large reply, and a batch that starts with a read holds no write.

## Order between slots

One server orders all commands of a connection. Across groups, that needs a wait for a commit at each change of slot, so a library that shares one connection among all callers
would get one write per commit. The default orders each slot, which is what a sharding proxy gives. `--order connection` and namespaces give the total order.

## After a failed write

RESP cannot tell whether the client has read an error, so any rule that accepts writes again on the same connection is a guess. Closing at once is worse: redis-py repeats a whole
pipeline after a close, with the writes that had succeeded. So the refusal lasts for the connection's life, and the close waits for a boundary between requests.

## Slow clients

A shared connection must be read even if one of its clients does not read. Limiting the calls in flight is not enough, because a reply's size is unknown: 128 reads of 8 MiB are 1 GiB.
A reply that does not fit is therefore dropped, and requested again when it is the oldest. Nothing later has been sent to its slot, so the order holds.

The first version dropped only the replies to reads, and turned a write's into `UNKNOWNOUTCOME`. An independent test lost 32 of 100 pipelined `LPOP`s of 1 MiB that way.
A write is now repeated with its token, which returns the stored reply. The same test found that a command can exceed the argument limit only once the gateway has added its words,
which left a hole, and that one command's error could fail its whole batch. The gateway now checks the size itself, and resends the first command of a failed batch alone.

## Commands on all slots

No slot map is trusted. Each group returns its slots with its result, from one state, and the gateway asks again until the answers partition the keyspace. A cursor holds its slot, so a scan follows a move.

## Checks

Valkey 8.0.1's tests through a namespace, without its cluster mode, found two bugs that the simulator and the library tests had missed: `LMPOP` and `ZMPOP` named the stored key,
and a `WATCH` of five keys closed the connection, because their memory was not reserved. Afterwards `multi`, `keyspace`, `scan`, `expire`, `type/zset` and `type/list` had 569 passes and one failure.
That test, of `WATCH` across `SELECT`, follows the unsupported `SWAPDB` tests, and its commands give the expected reply on a new connection.

With a slot move every 20 to 400 ms of simulated time, `FLUSHALL` failed in 12 of 60 seeds. A group flushes all its slots or none, so one that gains an unflushed slot after its own flush
cannot go on without emptying the others twice.

## Measurements

`benchmarks/gateway.py`, once for each part with three rounds, at 2b248b56 on an otherwise idle 32-vCPU AMD EPYC VM, over loopback.

| | Gateway | twemproxy | Direct | Target |
| --- | --- | --- | --- | --- |
| Median `GET`, µs | 439, 415, 391 | 375, 391, 367 | 375, 327, 319 | Met: one round trip (`PING` takes 135) and 50 more |
| Median `SET`, µs | 1,783, 1,535, 1,767 | 1,631, 1,463, 1,743 | 1,431, 1,407, 1,479 | **Missed** in two rounds; the write also stores a token |
| Thousand `GET` per CPU second of the proxy | 47, 49, 50 | 53, 48, 59 | | **Missed** in two rounds |
| The same for `SET` | 34, 34, 36 | 38, 38, 40 | | **Missed** by a tenth |
| `GET` in pipelines of 16 | 345, 354, 317 | 214, 219, 215 | | Met |
| `SET` in pipelines of 16 | 223, 237, 267 | 212, 204, 223 | | Met |
| Slowest write on 20,000 connections in a leader's restart, ms | 33, 26, 40 | | | Met: 50 |

One client's pipelines of 100 `SET`s ran at 4,396, 13,158 and 13,889 a second by default, at 417, 517 and 548 with `--order connection`, and at 6,431, 12,346 and 15,267 in a namespace.

Two later rounds of unpipelined requests ran on a native gateway without raised inlining limits, on one shared vCPU. It spent 12 to 16 µs in user space and 11 to 14 in the kernel for each, and twemproxy 3 to 4 and 12 to 17.
So the system calls are no more than twemproxy's. The rest is spread over Netty (15% of the samples), the runtime (13%), `connection` (10%) and `gateway` (5%), with no method above 2.5%. No change was made.

### The native executable

One thread, 50 clients without pipelines, 100-byte values, and a native group of three. All ran with raised priority on four vCPUs of the same kind of VM, at a load average of 95. Three rounds, alternately.

| µs | a2d63a79 | Without method handles | twemproxy 0.5.0 | Direct |
| --- | --- | --- | --- | --- |
| `GET`, user time | 10.6, 8.2, 9.6 | 10.0, 10.6, 9.6 | 2.8, 3.4, 2.8 | |
| `GET`, kernel time | 5.2, 6.4, 5.6 | 5.4, 4.8, 5.2 | 6.0, 5.8, 6.4 | |
| `SET`, user time | 16.2, 16.4, 15.6 | 14.4, 13.6, 13.8 | 3.8, 3.0, 3.6 | |
| `SET`, kernel time | 6.4, 6.4, 7.4 | 5.6, 6.6, 6.2 | 7.4, 7.8, 7.0 | |
| Median `GET` of one client | 143, 175, 151 | 127, 183, 143 | 135, 135, 127 | 95, 87, 87 |
| Median `SET` of one client | 791, 775, 935 | 831, 783, 663 | 695, 663, 623 | 623, 639, 591 |

`PING` took 23 µs, so the target allows 73. **Both targets are missed:** a `SET` gains 72 to 208 µs, and a core relays 0.55 to 0.6 of twemproxy's requests.

The floor is the kernel's 5 to 6 µs, for one receive and one send on the client's socket; the replicas' sockets are batched. So the target leaves about 4 µs of user time, a third of today's.
The profile has one avoidable item of any size, and no other method above 2.3%:

- Netty copies every array into a buffer through a method handle, which the executable interpreted. That was 5% of a `SET`'s samples, and is substituted now, for replicas too. A `GET` shows no gain beyond the noise.
- Netty's channels, its buffers' checks and its allocator have 9%, 9% and 4%. The monitors of the memory accounts have 3%, and the clock 2%. Removing all five would still leave twice the allowance, so none was tried.

Meeting the target would take a second request path that forwards undecoded bytes without Netty, with its own ordering, tokens and memory limits. It was not built.

A later profile, of 6c1150a0 with 150,000 `SET`s on four contended vCPUs, was as flat. The kernel had 43% of the samples. Monitors had 3.4%, `ReplyWriter.encodeReadyReplies` 1.8%, and no other method more than 1.2%.
`strace` counted 1.03 receives, 1.03 sends and 0.05 polls for each request of 50 clients, so no system call is left to remove. Accounts without a monitor would gain at most 3% where 40% are missing, and were not built.

### Many groups

The client's timer visited every group each 10 ms while any call was pending. It now skips the groups without a call since their last visit. The Java client still updates each group's load limit, and was not measured.
A native gateway got 200 `GET`s per second for random keys, and a mock server stood for the groups. Its CPU time, in ms per second, on the same machine:

| | 400 groups | One group |
| --- | --- | --- |
| a2d63a79 | 56, 58, 64 | 25 |
| Skipping idle groups | 29, 30, 35 | 31 |

The missed targets have no deterministic test, because they compare the CPU time and latency of two programs.
