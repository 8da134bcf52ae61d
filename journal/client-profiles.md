# When a direct client may write again after a refusal

## Problem

A connection [remembers every refused or redirected write](pipeline-holes.md), and closes before a later write would pass one. That close hurts two libraries, so each had its own machinery, with its own fault:

- redis-py's asyncio client doubles writes after any close. `CallEndDetector` took a small answered burst for a whole call, so [one stall made a hole](bugs/redis-py-asyncio-doubles-when-slot-returns.md).
- ioredis shuffles its commands after a close. `SelfRedirects`, `ResendBarrier` and `PendingResends` (460 lines, three timeouts) kept the connection with `ASK`, which [could end Node.js](bugs/ioredis-ask-chain-ends-process.md).

## Measurement

Two groups of three, on eight shared cores with a load average of 20 to 70. Ten client processes had eight callers each: redis-py 7.4 (blocking and asyncio; single commands, pipelines of four, transactions; retries on)
and ioredis 6.2 (awaited calls, unawaited ones, pipelines, `multi()`). Each caller incremented its own counter and checked every reply.
One slot moved away and back 12 times; then the leadership did. Each process made 5,000 to 42,000 calls in each phase. One run of each design; the figures are for moves and transfers.

| Design | ioredis pipelines reordered | Unawaited calls reordered | asyncio pipelines doubled or reordered | Failed calls |
| --- | --- | --- | --- | --- |
| 4e782122 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| ioredis is closed like any client. redis-py gets `ASK`, and `LOADING` if no `ASKING` follows. | **8, 25** | **25, 28** | **8, 3** | 0, **6** |
| **Chosen**, see below | 0, 0 | 0, 0 | 0, 0 | 0, 0 |

The failed calls leave out one `RuntimeError` of the asyncio transactions at the start of each phase, which all three designs had. With three lost quorums, the chosen design had no wrong reply either.

The second row rested on two wrong guesses. ioredis 6.2 was thought to resend a pipeline as a whole, but it resends each command by itself.
`LOADING` makes redis-py discard one connection and leave the others alone, but only for single commands: an asyncio pipeline then closes all of them.

## First decision

`ClientProfile` names the library once, and gives `PipelineOrder` one of three rules.

**ioredis: errors end with their pipeline.** The library resends whatever gets `ASK`, `MOVED` or a close, so every treatment of the later write ended in its execution, one round trip later.
The old machinery kept the letter of the rule and changed no outcome. What protects its order is that the rest of a pipeline gets the same error as its start, and that stays.

**redis-py: a call starts with a proof.** It sends `ASKING`, `WATCH` and `MULTI` only as the first command of a call, and has then read all replies. A blocked request gets `ASK` to the own address, to provoke that.
The blocking client answers on the same connection. The asyncio client takes another one from its pool, and a client without cluster support sends none.
So three small blocked calls in a row also end the stop, and three large ones close the connection.

**Others: a new connection**, as before.

## What remained after the first decision

A redis-py pipeline that stalls for 100 ms behind each of four small pieces gets a hole. No rule avoids that and lets every such client go on.
Take a client that never sends a proof on this connection. Its calls have the same bytes and times as one pipeline that stalls after each piece.
The server must some time execute a write, redirect it, or close. The first two put a later write behind a refused one. The third makes the library repeat the executed part, and with asyncio other calls.

An asyncio pool with over a dozen blocked connections and a single caller can use up the 16 redirections of a call, which then fails without effect. That follows from the library's source, and was not run.

## Rejected without a run

- **One `ASK` rule for both libraries, without counting resends.** ioredis resends a redirected pipeline command by command, so an `ASKING` can fall within it.
- **`TRYAGAIN` to shift the asyncio client to another connection.** With one caller, the last blocked connection of a pool never gets an `ASKING`.
- **Closing a connection while it is idle.** The asyncio client notices that only at its next call, with the same race.

## Second decision: an abort instead of a guess

Both rules above let a write pass after a silence: ioredis after one stall, redis-py after four. redis-py's hole was in fact earlier, since it resends the second stopped piece after `ASK`, behind the refused write.
The argument under "What remained" omits a fourth action: to make the library fail the call. `ProtocolAbort` does that with a malformed reply, and no rule forgets an error by time or count any more.

A mock server gave each reply to the second or third command of a cluster pipeline, with RESP2 and RESP3:

| Reply | redis-py 8.1, blocking and asyncio | 8.1 with hiredis 3.4, asyncio | 8.1 with hiredis, blocking |
| --- | --- | --- | --- |
| An invalid type byte | Fails | Fails | **Resends every command** |
| **A map whose key is an array, then an invalid byte** | Fails | Fails | Fails |

The blocking pipeline reads on after any `RedisError`, and then takes the closed connection for a reason to resend. The unhashable key raises `TypeError` instead. That type is the price. A first form put the invalid byte behind a complete pair, which also raised `TypeError` without hiredis.
The server leaves the connection open, because a reset would reach a client that is still sending as a connection error.

To fail fewer calls, the abort starts at the first pause. ioredis reconnects at once. redis-py gets a well-formed, unsolicited error: its blocking pool discards a connection with unread input, and for any other client it is the true reply to the next write. With RESP3 the pool keeps the connection, so that error only failed a further call, and is omitted.

**Cost.** An ioredis connection that never pauses fails its calls in flight when a redirected slot returns. In a rebalance that also happens at the target, to which the library sends a whole range after one `MOVED`.

Rejected by the libraries' source, without a run:

- **A malformed reply to an idle redis-py connection.** With hiredis, the pool's check for unread input can parse it, and return the broken connection to the pool.
- **A close for ioredis.** It aborts the rest of a partly answered pipeline by itself, but the commands that it resends after `MOVED` are single ones, and go to random primaries.
- **`ASK` ahead of each `MOVED`,** with `ASKING` as the boundary of the pipeline. It fails no call, but brings back the [unhandled rejection](bugs/ioredis-ask-chain-ends-process.md), and the resent commands have no boundary at the next replica.
- **Relaying instead of redirecting.** A library learns the owner only from `MOVED`, and a refusal for overload has no other process to go to.

ioredis resends the commands of a redirected pipeline singly, so they can still reach a replica on two connections. That is among the [limits](../docs/guarantees.md#limits).

## Third decision: no abort for ioredis

The abort reordered ioredis's pipelines in 8 of 24 runs of `countersStayExactWhileTheirSlotAndLeadershipReturn`, and within three slot moves in an independent test, on both runtimes. Release 0.2.0 passed 25 moves.
A log of the library's sends showed why. It fails the commands that are unanswered at the malformed reply, but those that it writes between then and the socket's close get `Connection is closed`.
It resends each of them 100 ms later to a random node. In a move, the resent commands of a redirected pipeline reach the new owner at just that time.

So the abort replaced a fault that needs a stall within a pipeline, which ioredis sends in one write, by one that needs only a slot move. The earlier rule is back, and commit 07f6e403 has the abort.
`PipelineOrderTest.pipelineOfIoredisGetsNoHoleAfterAPause` is an expected failure again. An abort only behind refusals was not tried: it has the same race under overload.

redis-py keeps the abort only behind a reported refusal. Its asyncio client failed a call with `InvalidResponse` in one of six runs of the same test, presumably at the limit of eight redirected calls without a proof,
since it sends `ASKING` on any connection of its pool. Behind a redirection, the earlier count of small calls is therefore back, with `redirectedPipelineOfRedisPyGetsNoHoleAfterFourStalls` as an expected failure.

## Fourth decision: a count or a pause selects only among errors

Each remaining hole came from a rule that ended in an execution. These rules now end in an error, and the work went into making that error rare.

**redis-py.** Blocked calls are sent back for as long as no proof comes. Two things made that fail calls before:

- The asyncio client takes its connections in turn. With two of them and one caller, every `ASKING` goes to one and every resend to the other. Every second blocked call therefore gets `TRYAGAIN`, which shifts the turn.
- The last blocked connection of such a pool never gets a proof, so any limit on its calls is reached. `ResendDetector` sees the blocked request arrive on another connection, which resets the count.
  That connection then costs its calls up to three round trips. The first three calls in a row are answered without the pause of 100 ms.

The limit of eight calls is left for clients without cluster mode, and ends in an abort. A first plan took any `ASKING` from the same host as the reaction, but a pipeline's commands are resent without one.
Two further mistakes each failed one call with the real library. Looking only for the last call's resend reached the limit in one of twelve runs, presumably because the connection's next call arrives before that resend.
And restarting with `ASK` after each resend never shifted the turn of a pool with two blocked connections among four, which by the source explains a call that used up its 16 attempts.

**ioredis.** The earlier attempts looked for a proof that the client has *read* the error. A proof that the pipeline has *ended* suffices, and the library writes each pipeline at once, so any command that it adds is one.
It sends `READONLY` or `READWRITE` whenever it learns of a new role, so a leader change costs nothing. After a refusal, `BoundaryProbe` provokes `ASKING`, and fails the probed command's resend.
The connection stays, so nothing is shuffled. The price is a second failed call after a refusal, and one round trip in which a broken connection causes the [unhandled rejection](bugs/ioredis-ask-chain-ends-process.md).

A redirection within the group no longer waits for a pause. Until then, the rest of a pipeline got the same `MOVED`, which put it ahead of the start's resend if that came back behind it.

The final form passed 24 runs of `countersStayExactWhileTheirSlotAndLeadershipReturn` with each library, on the JVM at a load average of 65 to 95.
So did five asyncio processes with 2 to 16 callers and one of ioredis, in one run of 40 moves and 40 transfers.

`StockClientsTest` has a stalled pipeline of each library. The tests of `PipelineOrderTest` that expected `ASK` three times and then a close, or an execution after a refusal of ioredis, were replaced: they stated the old rules.

## A slot that arrives during a stall

Group A redirects the write w1 of ioredis to group B, and then gets the slot. After a silence, w2 arrives on the same connection. In run 1, B has executed w1, and w2 is a new call.
In run 2, w2 is the stalled rest of w1's pipeline, and w1's resend is still on its way. A has the same bytes at the same times, and no role has changed. Run 1 occurs in each rebalance, since one `MOVED` sends a whole range to the target.

| A's action on w2 | Result |
| --- | --- |
| Execute, at once or after any hold | Run 2 is reordered. The resend can take longer than the hold, and in run 1 it never comes. |
| `MOVED`, `ASK` or `TRYAGAIN` | The library resends w2, and the same choice returns. If w1 comes back behind w2, it is redirected behind w2 too. Never executing is a permanent outage. |
| Relay | A is the owner. Relaying w1 instead would never tell a library that only writes where its slot is. |
| Ask B whether it has executed w1 | RESP gives w1 no identity: equal commands are common. And w1 may never come, or B's leader may have changed. |
| Close or abort, then or at an earlier pause | Commands in transit are resent to random nodes. That reordered pipelines in 8 of 24 runs, without any stall. |
| Fail for ever | A permanent outage of the slot on a connection that the library keeps |
| Fail until `ASKING`, as after a refusal | Run 2 is right, and run 1 fails calls in each rebalance. The hole remains; see below. |
| `ASK` ahead of each `MOVED`, so that the boundary precedes the redirection | Run 2 is right. The hole remains; see below. A transaction that is resent behind `ASKING` follows no `MOVED`, so a client whose pipelines mix writes with a transaction never learns the new owner. Each move risks the unhandled rejection. |

The last two only move the stall. Once any replica has redirected two writes of one pipeline, the library resends each when it reads its reply. For the next replica they are separate calls, and a stall of those replies puts the second
behind any `ASKING`. If that replica redirects the first and then gets the slot, it faces the same two runs, and no command can tell them apart.

So one policy has no hole: to redirect only the first write of a slot, and fail all others until `ASKING`. It fails most calls in flight in every slot move, where release 0.2.0 and the manual promise none, and was not built.
The gateway hides the move instead. `PipelineOrderTest.pipelineOfIoredisGetsNoHoleIfItsSlotArrivesDuringAPause` was the expected failure.

A language model that wrote none of this found no way to tell the two runs apart once w1 has been redirected, but it found a second policy without a hole, on paper: A never redirects such a connection, and relays all its commands in order, as a gateway does.
That fails no call in an ordinary move. It costs a second hop and A's CPU time until the library reloads its slot map for another reason, which may be never, so the remaining case is a trade-off and not a limit.

## Fifth decision: a relay, and a redirection only behind a proof

That second policy was built. `SlotRelay` gives the request to the gateway's `Sequencer`, on the connection's own event loop, so order, tokens and memory limits exist once.
Requests of the own group go on beside it. One waits only for relayed requests of its slot, or for all if it has no key. The exception by which a pause ended a slot's redirection is deleted.

The library must still learn the owner. Otherwise its scans omit a new group, and after a lost connection it sends that group's commands to random primaries for ever.

| How it learns | Verdict |
| --- | --- |
| Only from its periodic refresh | Off by default |
| A push message | Version 6.2 has `MOVING` for one endpoint, and none for slots |
| `CLUSTERDOWN`, after which it resends a whole pipeline | The server still cannot find the pipeline's end, and a partly executed one fails |
| `MOVED` for a read with nothing behind it in the buffer | A stalled write behind it is relayed, and the resent read sees it. Writers never learn. |
| `MOVED` once the map has been stable for 10 s, and an error if the slot returns | No hole, but a client with default settings fails calls when a cluster shrinks again |
| **`ASK` to this replica for the slot's requests until `ASKING`, and `MOVED` for the last resend** | Chosen. The earlier resends are relayed, so only one command is redirected, and nothing of its pipeline follows it. |

Only the last was built. It starts after 2 s of relaying in an unchanged topology. So a client with the manual's refresh never risks the unhandled rejection, and the singly resent commands of a leader change are relayed, not probed.
It skips a pipeline with a transaction, whose writes the library does not resend. The first form could give the `MOVED` to a resent transaction, which follows none: 20 calls failed in a run of 53,000 with eight moves.

A follower redirects such a request to its own leader. A first plan kept its direct `MOVED`, but then a pipeline that mixes both kinds of slots would have sent one slot's commands along two paths.

**Costs.** Relayed slots have no order among each other, which a move never promised. `CommandOrder.CONNECTION` would keep it at about 500 commands per second, which a second of a busy client's traffic takes a minute to drain.
A group without a leader delays the replies of a connection that relays to it by up to 2.5 s. `WATCH` and blocking commands have state in this process, so they are redirected, and without a proof they fail once if their slot returns.
The simulator has no model of ioredis. It runs the sequencer and the engine, but not `SlotRelay`.

`StockClientsTest.ioredisKeepsItsOrderWithoutAnErrorWhileItsSlotLeavesAndReturns` has the stall with the real library, before and behind the `ASK`.

**A replica read passed for a resend.** The probe counted the reads and writes that it had answered with `ASK`, and redirected the resend at which both counts reached zero. With `scaleReads`, another caller's read also follows `ASKING`.
If it came first, the write of a stalled `INCR b; GET b` counted as the last resend and got `MOVED`, while the read was relayed and returned the old value. An independent test showed that in three runs of three, and in none of three without the other read.
A write now counts as the last resend only if no read got `ASK` after it; otherwise the next probe tries again. The scenario `replicaReadBehindAsk` fails without that rule.
Redirecting only writes was rejected on paper, since a client that only reads would never learn the owner.

## A pipeline that is redirected twice

A probe proves that a pipeline has ended *on its connection*. But a former leader redirects a pipeline to its successor, where the library resends the commands one by one, as their replies arrive.
An independent test delayed three such replies after a move. The first write was relayed, the second got `ASK` and then `MOVED`, and the third was relayed past it: three runs of three, and none before the relay existed.

| After a probe's `MOVED`, a request for that slot | Verdict |
| --- | --- |
| Is relayed, as at first | The hole above, which needs no return of the slot |
| Gets a further probe, whose resends all get `MOVED` | On paper: it only moves the stall between two resends, unless their replies wait for the last one, which may never come |
| Gets `MOVED` until the slot returns | Built in dea48514. The library queues it behind the first one. But that `MOVED` has no proof: a pipeline that was sent within its round trip, and stalled until the slot had returned, passed its start. |
| Gets `MOVED`, and the slot's next request fails if it returns | Built in c7458c8e. That closed the hole for one failed call, but a command that the library resent after the slot's return still passed the probe's own `MOVED`. |

### A resend during a probe

A second case needs no return of the slot. The former leader's replies to w2 and w3 arrive after 2 s of relaying, so both get `ASK`. The library reads the first `ASK`, then the former leader's `MOVED` for w4, and then the second `ASK`.
The first `ASKING` has ended the probe, so w4 is relayed ahead of w3. An independent test got the value 1243 in six runs of six, and 1234 in all six in which that `MOVED` came before the first `ASK`.

| While resends are pending, another request for the slot | On paper |
| --- | --- |
| Gets `ASK` too | A busy slot's probe never ends. Nor does one whose `ASK` the library reports instead of following it, as in a pipeline with a transaction, and all such pipelines would then fail. |
| The same, for a limited time | It only takes a second stall, and those pipelines fail for that time. |
| Gets `ASK`, and the remaining resends get `MOVED` | The most promising. But it widens the case above, and resent transactions need an exception. |

## Sixth decision: no probe before a redirection

The probe of a slot had now caused four faults: a resent transaction failed, a replica read passed for a resend, and two kinds of resent commands passed each other. Its only gain was that no call failed when a slot returned.
It was deleted. The request that is due gets a plain `MOVED`, and so do the later ones of its slot. If the slot returns, its next call on that connection fails with `NOTAPPLIED`, as it already did behind a `WATCH`.
That is the option which the fifth decision had rejected for that error. The judgement changed because each repair of the probe added state and left a silent reordering, while the error is reported and can be repeated.

| Rejected on paper | Why |
| --- | --- |
| The failure only within a minute of the `MOVED` | A longer stall reopens the first hole |
| `MOVED` to this replica, so that the library reloads its map and resends here | That resend cannot be told from a later command with the same bytes |
| Holding a slot's later requests until the probe's resend has arrived | The router would have to execute a connection's requests out of order |

**The price.** A client without a periodic refresh fails one call, for one slot, when a cluster shrinks back under an unchanged leader. So does each connection that blocks on such a slot.

**What remains is the library's.** It continues a redirected pipeline behind a command that has failed, as redis-py does. That failure's `ASKING` ends the stop, so a later resent command is executed, and can pass an earlier one that is delayed.
With replies and a resend stalled across a leader change and two moves, four appends returned `1 3 NOTAPPLIED 2`.

The tests are `StockClientsTest.ioredisKeepsTheOrderOfAPipelineThatIsRedirectedTwice` and `ioredisFailsOneCallIfASlotReturnsBehindItsRedirection`. `ioredisDoesNotContinueARedirectedPipelineBehindAFailedCommand` is expected to fail.

### The failure of another call

That error need not be in the reordered pipeline. The `ASKING` of any blocked call ends the stop of every slot on its connection. An independent test delayed the second write's resend and the third write's `MOVED`, and failed another caller's request between them.
Each case gave `1 3 2` in three runs of three, and `1 2 3` in all three without that request.

| The other request | Outcome |
| --- | --- |
| Follows a refusal on another slot, while the pipeline's slot stays away | Fixed: `SlotRelay` remembers its redirected slots again until they return, so the third write gets `MOVED` too. The scenario is `delayRedirectionsAcrossRefusal`. |
| Is the first one for the slot after its return | It remains: the third write then has the same bytes as a new call. `ioredisKeepsTheOrderOfARedirectedPipelineBehindAnotherCallsFailure` is expected to fail. |
