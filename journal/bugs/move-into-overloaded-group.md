# A move into an overloaded group does not finish

**Found by** an independent test of slot moves.

**How it showed.** With 600 connections that kept 200 writes each outstanding at the target, under 1 MiB was copied in 45 s. The move finished when the load ended.

**Cause.** The import was one queue among those of the connections, so each of its turns waited for a turn of every backlog.

**First fix.** The task queues of moves always take their turn among the queues that have just got work, which alternate with the backlogs. Expiry and migration keep their priority.
A freeze also needed a batch that took under 0.4 s. That limit now rises to 1 s, and faster the slower the batches are.

**Cost.** During a move, an overloaded group gives it up to half of its turns. A limit of 2 s [made freezes refuse requests](long-freeze-refuses-requests.md).

**Failed attempts.** The original case, in which the target's replicas share one CPU and the source keeps writing to the slots, still failed: 6 MiB were copied in 45 s, without a freeze.
A second attempt stopped the target's connections during an import while its oldest unapplied entry was 50 ms old, and raised the lag limit faster. It copied 2 and 7 MiB in two runs, and was removed.
A third let the source's writes wait for a batch for 20 s instead of 1 s, and gave the import's fetches priority. It copied 5 MiB, against 9 MiB without it, and the source closed its writer's connection. It was removed.

**The real cause** showed in a log of each batch. Commits took under 150 ms, so the queue was a wrong guess. The scan never ended: it took about 1,500 tokens in a batch, while the source added
twice as many ahead of it, which no batch carries as changes. A stepped test then showed the same for appended keys with an idle target. The source's credit bounded only its log, not this backlog.

**Second fix.**

- A batch's scan covers twice what its log entries have written ahead of the scan, up to 2 MiB. Tokens of other slots count a quarter of what they did.
- The source's credit halves after a batch of over 192 KiB that took over 250 ms, down to 64 KiB, and grows by a quarter after any other.
- An import's fetches no longer wait behind those of the connections, one batch of which had taken 3.4 s.

The move has 5,000 keys, and about 200,000 tokens among 200,000 others. The servers ran on the JVM, on four vCPUs of a busy VM, with the target's three replicas on one. The builds ran alternately.

| Build | `move-slots`, s | Source's writes/s | Target's writes/s |
| --- | --- | --- | --- |
| Before | Timed out after 45, twice | 5,100, 5,100 | 11,000, 10,700 |
| With the scan and the fetches | Timed out, once | Not measured | Not measured |
| **Also with the credit** | 35, 32 | 3,300, 3,100 | 9,900, 10,100 |
| Also stopping the target's connections once a batch has taken 100 ms | 31, 29, 35 | 3,200, 3,600, 3,300 | 7,500, 7,900, 8,000 |

The source refused no write. The last row gains little and costs the target a fifth of its writes; it is in the commit "Let a move finish beside an overloaded target and a source that appends".

**Cost.** A slow target slows all writes of the source, also those to slots that stay. A batch's new rows are one entry at the target, now of up to 2 MiB instead of 512 KiB.

**Open.** A target that needs over 1 s even for a small batch prevents the freeze, which would refuse requests.

Between the source's last write and the target's first one, the target must commit at least once: until then it may lack rows, or lose its acquisition. A request of that interval is either held for that long or refused.

| Option for a commit of 3 s | Verdict |
| --- | --- |
| Hold requests for longer | Jedis sends a request again after 2 s, which applies a write twice. The hold also blocks the connection's requests for other slots. |
| Refuse them | [Tried](long-freeze-refuses-requests.md): it breaks the promise that a move fails no request while both groups are up. |
| Forward them to the target | They wait for the same commits. |
| Freeze only while the slots get no request | One that arrives after the release is still refused. |

So the move waits, and the source serves the slots with its own latency instead of the target's. It goes on by itself once the target commits within 1 s.

**Tests.** `MoveConvergenceTest` and `MoveStarvationTest`, in which `moveFinishesIfEachBatchTakesThreeSeconds` is expected to fail.
