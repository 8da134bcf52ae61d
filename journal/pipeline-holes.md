# Holes in pipelines

## Problem

An overloaded 0.1.0 refused some writes of a pipeline and applied later ones. A final marker could land without
its data, and the advised retry overwrote newer values. The same held behind an oversized request, a full token table,
an unknown outcome, and a hold that timed out while the next request was half received.

## Why the tests missed it

The simulator had no connections. The audit had the very load, but asked only whether the applied writes kept their
order and the refused ones were absent. A pipeline with a hole passes both, and no document promised more.
With the new check and the load unchanged, 0.1.0 had 15 holes in 8 s, and the fix none.

With twice the connections and a throttled quorum, in a throwaway patch, 0.1.0 had 130 holes. Two runs of the fix had none,
with over 6,000 refusals each.

## Options

Each request has a number in its connection. The thread that refuses a write records the number, and execution
checks it, so the rule holds under any scheduler. The hard part is when to accept writes again, since RESP does not mark a pipeline's end.

| The refusal ends | Verdict |
| --- | --- |
| When the input buffer is empty | Refusing is faster than sending, so that happens in the middle of a pipeline |
| With a command from the client | Stock clients would never send it |
| Never: close the connection | Safe, but it turns clear refusals into unknown outcomes, which libraries send again |
| After some silence | A client that retries at once is refused again, and for ever |
| **After 100 ms of silence, with the error withheld until then** | Chosen. A client that waits for replies falls silent, and its retry is accepted. |

Only the last was built. It has three exceptions:

- A connection that many threads share is never silent. After 500 ms spent between requests it is closed; see the last section.
- The first `MOVED` is not withheld, or every handover would cost 100 ms; see below.
- The Java client promises no order between concurrent calls, so it opts out with `CLIENT CAPA independent-writes`, which 0.1.0 ignores.

## After a redirection

At first, a process that became the leader while a pipeline arrived redirected its start and executed the rest. A review
reproduced that in 3 of 3 runs. The simulator's check had an exemption for the case, which is now removed.

A redirected write now starts the same search for the pipeline's end, but its reply is sent at once. Only a write that the process
would execute before that end starts a withheld refusal.

| That write gets | Verdict |
| --- | --- |
| `NOTAPPLIED` | Stock clients pass it to the application, though they may only have followed two redirections within 100 ms |
| `MOVED` to this process | Accurate, but clients are promised that a replica never redirects to itself |
| **The earlier `MOVED`** | Chosen. It may be stale, which any redirection can be. |

Only the last was built. It costs a client that returns within 100 ms of a redirection another 100 ms, or 500 ms if it never pauses.

## Clients that never pause

At first such a refusal simply ended after 500 ms, as did the search for the end of a redirected pipeline. Six of ten million seeds had that
moment between two segments of one pipeline. No time limit can avoid this: without a pause, any later write may belong to the pipeline.

| At the limit | Verdict |
| --- | --- |
| Send the errors, and go on refusing until a pause | A shared connection would never write again |
| Close without the replies | Turns known refusals into unknown outcomes |
| **Decode nothing more, send all replies, close** | Chosen. No write behind the refusal can run on that connection. |

Only the last was built. A redirection's search now has no limit, because it withholds nothing until a write would be executed. The six seeds pass at f02908b with this change.

Two things remain outside the promise. A pause of 100 ms between two requests ends a pipeline, also if the network caused it. And a library that resends
its unanswered commands on a new connection passes the refusal, since the server cannot link the two.

The simulated client must tell this closure from a needless one. Its first rule, a refusal that took 500 ms to arrive, was wrong in two of the six seeds:
errors are also released while a request is half received. It now requires that its writes have been refused for that long.

## Slots that return

A redirection to another group covers only its slot, and the connection goes on with the others. A shared connection therefore never paused, and
the redirection never ended. When the slot came back, at any later time, ioredis and node-redis stalled for 540 to 690 ms and lost their connection, and node-redis
failed six commands. Lettuce with eight synchronous callers, Jedis and redis-py saw no error.

| The redirection ends | Verdict |
| --- | --- |
| When the client answers an `ASK` to the same process | It proves that the client has read the `MOVED`. But a pool may answer on another connection, and a pipeline API may not answer at all. |
| After 100 ms without a write to a moved slot | Writes to other slots easily separate two writes of one long pipeline by that much |
| **After 2 s without one** | Chosen. A hole needs a pipeline that lasts longer, omits all moved slots meanwhile, and sees its slot return. |

Only the last was built.

A review looked for a rule with neither holes nor errors, and found none. A blocking pipeline and a shared connection can send the same bytes at the same
times, and TCP does not tell whether the application has read the `MOVED`. Executing the write is a hole for the first, so a rule without holes must refuse it for
both until the client proves that it has read a reply. Only `ASKING` is such a proof, and a client that does not answer `ASK` would get errors. The manual
therefore lists the three ways in which a pipeline ends.

The connection also kept only the slots of its latest pipeline. A write that was held across a pause lost its redirection when a later write was redirected,
and was executed. Each request now keeps the redirections of its own pipeline.

A new leader submits requests before it has read which slots it owns. In seed 31045132 of 9bc034e9, a held read therefore counted as one for a returned slot, and its connection was closed needlessly, after all replies.
A request for a slot that its connection has redirected now waits for that knowledge.
