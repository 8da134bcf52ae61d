# Forwarding after a handover

## Problem

Stock clients cannot connect to the standby in advance. At a handover they all got `MOVED` at once, and reloaded the slot map and
[reconnected](site-handovers.md) while the new leader was at its slowest.

## Design

| Option | Verdict |
| --- | --- |
| Tunnel each connection's bytes to a virtual connection at the successor | Not built. It needs flow control per stream for streamed replies, and a copy of the connection's state. |
| **Forward decoded requests with bounded replies** | Both ends reserve memory beforehand. The rollback for a shortage of memory already existed, so a large reply just becomes `MOVED`. |

`WATCH` is redirected: a watch at the successor would be lost when its connection is redirected, within 350 ms.

## A lost reply

The first plan was `UNKNOWNOUTCOME` as soon as the link closes. But clients are told that they can read to find out, which holds only if the write cannot be
executed after that error, and a request in a paused successor's socket can. So each request names its term, and the error waits for a leader of a later one.
If none comes, the client's connection is closed, which promises nothing. The simulator checks this as `ReadsResolveUnknownOutcomes`.

## Measurements

`benchmarks/handover.py --warm-up-seconds 11 jedis jedis` at a2b26b6, with 30 clients and otherwise as in [warm-standby.md](warm-standby.md). The build without
forwarding lacked the call of `setForwarder`. Median and range of six handovers, in ms; no client saw an error or a wrong count.

| | Redirecting | Forwarding |
| --- | --- | --- |
| Jedis, slowest request | 30 (23 to 46) | 20 (15 to 28) |
| Lettuce, slowest request | 116 (67 to 171) | 33 (23 to 47) |

The clients share one JVM on 4 vCPUs, so part of the gain may be that their own work is spread out. The round trip is that of loopback.

## Mistakes

- The forwarder named the generation with which its process had started. A recovery opens another, after which nothing would have been forwarded. It now
  uses the generation of its seat.
- A paused forwarder closed its clients' connections when it resumed, evidently because its timeout ran before it read the replies. The timeout now has two steps.
- The mutants of `ForwardingMutationTest` are each exposed by one in 40 to 100 seeds. Executing in a later term, and ignoring a refusal at the successor,
  took about 300. Answering a lost write early, and executing writes behind a declined one, were not exposed in 300. Those four fail `ForwardingTest`.

## Lettuce waited for a dead node

One benchmark run ended with a Lettuce timeout after 60 s. Lettuce queues commands on a closed connection, and reroutes them only when that node disappears from
`CLUSTER NODES`, which listed every member. Killing a leader without restarting it reproduced this. Restart tests had hidden it.

| Option | Verdict |
| --- | --- |
| Gossip which members are down, and omit or flag them | A new gossip format and more views. A flag also needs a `nodeFilter` in every application. |
| **Omit a former leader from 2 to 60 s after the change** | Every replica already knows that. Earlier, Lettuce could close a connection with a forwarded write in flight, and send it again. |
