# Wrong answers with stock libraries, and what a server can do

Each argument below gives two runs in which the servers receive the same bytes, on the same connections and at the same times, up to the request in question. One run needs that request executed, and the other needs it not executed, or later.
To refute one, name an input that differs, or a reply that is right in both runs and still lets the correct run finish.

The arguments assume:

1. The library and the application are unchanged, and do not use `RJ.ONCE` or `RJ.TXN`.
2. A correct program's ordinary call must eventually succeed. Refusing all direct writes would prevent most of these faults, and break every documented program.
3. A client's process or network can stall for any time. So a timeout makes a fault rarer, but does not remove it.

A server may delay, redirect, relay, fail or close, and may know all that the other servers know.

## No server can prevent these

| Fault | The run that must succeed | The run with the same input | Why no reply separates them |
| --- | --- | --- | --- |
| [A resent write applies twice](bugs/resent-requests-on-a-new-connection.md), also at a gateway | `INCR k` commits, its reply is read, and the connection breaks. The application calls `INCR k` again. | The connection breaks before the reply is read, and the library resends. | TCP acknowledges for the kernel, not the library, and a killed server's successor lacks even that. An error for the second `INCR` must end at some time, and the library's next resend can come after it. |
| [redis-py's asyncio client repeats writes](bugs/redis-py-asyncio-doubles-writes.md) in a planned restart | The same | The library closes its own connections, with writes in flight. | The same. A process that exits must close its idle connections, which is the trigger. |
| A resent write [passes a refused one](bugs/pipeline-hole.md) | `w1` is refused. The application reads that, reconnects, and sends an independent `w2`. | `w2` was in `w1`'s pipeline, and had not left the client's buffer when the connection broke. | No byte of `w2` reached the first connection. |
| [A transaction loses its `WATCH`](bugs/redis-py-watch-loses-updates.md) | One caller watches `k` and gives up. Another of the same host runs an unwatched `MULTI` on `k`, on a new or pooled connection. | The first caller's own `MULTI` goes over that connection. | The `EXEC` names no watch. See [below](#remedies-that-were-tried) for an abort on suspicion. |
| Unawaited calls are reordered: [ioredis](bugs/ioredis-reorders-when-connection-ends.md), [node-redis](bugs/node-redis-reorders.md), [Lettuce](bugs/lettuce-reorders-pipeline.md) | The new owner gets `w2`, and no earlier call exists. | `w1` is still in transit to the former owner, and the library has reloaded its map meanwhile. | No server has seen `w1`. A periodic refresh or another slot's redirection reloads the map, so relaying `w1` does not help. |
| A pipeline is split: [Jedis](bugs/jedis-pipeline-hole.md), [redis-py](bugs/redis-py-splits-pipeline.md) | The same | The same, with `w1` in the client's buffer | The same |
| Lettuce reorders while a connection opens | The application sends `w2`, then `w1`. | It calls `w1`, then `w2`, and the library writes them in reverse. | Commands carry no sequence number. |
| A redirected pipeline [continues behind a refusal, or is reordered behind another call's failure](client-profiles.md#sixth-decision-no-probe-before-a-redirection) | `w1` fails, and the application then makes a new call `w2`. | The library resends the pipeline's `w2` alone, after a stall. | Both are one command on the same connection. Equal bytes do not mark a resend, since a retry by the application has them too. Redirecting only a pipeline's first write, and failing the rest, would prevent it, but fails most calls in flight in every leader change. |
| [ioredis omits `keyPrefix`](bugs/ioredis-key-prefix.md) | A program without a prefix uses `shop:k` and `k`. | A program with the prefix `shop:` uses `k` twice. | The prefix is never sent, and the library does not read `COMMAND`. |
| [A scan omits a new group](bugs/keyless-commands-omit-a-group.md) | A client with the current map opens a connection to each leader, and scans the old groups first. | One with an old map opens the same connections, and ends after those groups. | The runs differ only after the last reply. The map may have come over another connection, at any earlier time. An old group that also answered for the new one would double `KEYS` and `DBSIZE` in the first run, and flush a group that a caller has not addressed. |
| [Lettuce 6's late `KEYS`](bugs/lettuce-reroutes-keyless-commands.md) | A `KEYS` for this group arrives after the announcement has ended. | One for another group's lost leader was delayed until then. | The announcement must end, or `KEYS` never works again. |
| [redis-py repeats a stalled pipeline](bugs/gateway-stop-cuts-pipeline.md) in a stop | A pipeline has ended, and its connection idles in the pool. The stop must end. | It has stalled between two requests for longer than the stop waits. | After the exit, the next send fails whatever was sent before, and the library starts over. |
| [A stop drops replies](bugs/sigterm-drops-replies-of-applied-writes.md) | The client never reads again. The stop must end. | It reads after the stop's limit, or after the scheduler's SIGKILL. | Replies beyond the socket's buffers end with the process. Applying a write only after the earlier replies are sent would deadlock a client that reads last. |

The last two are bounded by a limit that a server chooses, and the eighth could be traded for failed calls. For the others, even such a trade would not help.

## Second reading

The rows on resent writes, `WATCH`, Lettuce's opening connection and late `KEYS`, `keyPrefix` and the stops were not refuted. Three arguments prove less than the heading says:

- **A scan that omits a new group.** `SCAN` may return a key twice, so an old group that also scanned the slots that it has given away would be right in both runs. That holds for `SCAN` alone, not for `KEYS`, `DBSIZE` or `FLUSHALL`. Every such scan would be relayed, for ever.
- **Unawaited calls, and split pipelines.** Both rows take the reloaded map as given, but it is a server's reply. With a map that keeps a slot's address while that process lives and relays, `w1` and `w2` share a connection. That is a gateway, with its two hops. Only a broken connection then reorders calls.
- **No trade would help.** A former owner could fail a late `w1` instead of redirecting it. Nothing is reordered then, but `w2` passes a failed write, and so would every client with an old map fail.

So these faults are the price of direct routing, and not impossible to prevent. None of the three was tried.

## Remedies that were tried

| Remedy | Outcome |
| --- | --- |
| List no followers to [ioredis](bugs/ioredis-replica-reads-reorder-pipeline.md) and [redis-py 5.0](bugs/replica-read-sees-later-write.md) | Built |
| The same for clients that send no name, such as [node-redis 5.0](bugs/node-redis-replica-pipeline-gets-ask.md) | Rejected on paper. A repeated range has no meaning in the protocol, and libraries disagree on which entry counts. A map with only leaders makes a library close its connection to a former leader, with forwarded writes in flight, and resend those. With Jedis, it [failed single commands](bugs/jedis-pipeline-fails-in-rolling-restart.md). |
| [Announce a rerouting](bugs/lettuce-reroutes-keyless-commands.md) after every leader change | Built |
| [Relay commands without a key](bugs/keyless-commands-after-handover.md) | Built for Jedis's `SCAN`. Other libraries would count a group twice. |
| Relay instead of redirecting unawaited calls | ioredis has that for moves, and its test still fails once the map is reloaded. It was not extended to node-redis, which reloads at any redirection, and would otherwise take two hops for ever. |
| Never close within a redis-py pipeline | [Built](bugs/gateway-stop-cuts-pipeline.md), up to a stall of 2 s, or a second one of 500 ms |
| Abort an `EXEC` that may have lost its `WATCH` | Rejected on paper. Each `WATCH` would need a commit, so that a successor or another gateway knows of it. An unwatched `EXEC` of that host and slot would then fail while the watch is open. A forgotten `WATCH` never ends, so that needs a timeout, after which the fault returns. Failing only one `EXEC` may hit another caller's, and let the dependent one pass. |
| Key definitions for ioredis | Its table of commands is compiled in, and cannot describe the keys of nested commands. A helper in the application would work, but does not protect a program that omits it. |
