# A move into an overloaded group does not finish

**Found by** an independent test of slot moves.

**How it showed.** With 600 connections that kept 200 writes each outstanding at the target, under 1 MiB was copied in 45 s. The move finished when the load ended.

**Cause.** The import was one queue among those of the connections, so each of its turns waited for a turn of every backlog.

**Partial fix.** The task queues of moves always take their turn among the queues that have just got work, which alternate with the backlogs. Expiry and migration keep their priority.
A freeze also needed a batch that took under 0.4 s. That limit now rises to 1 s, and faster the slower the batches are.

**Cost.** During a move, an overloaded group gives it up to half of its turns. A limit of 2 s [made freezes refuse requests](long-freeze-refuses-requests.md).

**Open.** The original case, in which the target's replicas share one CPU and the source keeps writing to the slots, still fails: 6 MiB were copied in 45 s, without a freeze.
A second attempt stopped the target's connections during an import while its oldest unapplied entry was 50 ms old, and raised the lag limit faster. It copied 2 and 7 MiB in two runs, and was removed.
A third let the source's writes wait for a batch for 20 s instead of 1 s, and gave the import's fetches priority. It copied 5 MiB, against 9 MiB without it, and the source closed its writer's connection. It was removed.
By reading, the scan also spends a round trip on every 7,000 tokens of other slots.

**Tests.** `MoveStarvationTest.moveFinishesBeforeTheBacklogOfItsTarget` and `moveFinishesIfEachBatchTakesHalfASecond`. `moveFinishesIfEachBatchTakesThreeSeconds` is expected to fail.
