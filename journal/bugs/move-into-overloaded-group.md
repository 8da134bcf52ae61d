# A move into an overloaded group did not finish

**Found by** an independent test of slot moves.

**How it showed.** With 600 connections that kept 200 writes each outstanding at the target, under 1 MiB was copied in 45 s. The move finished when the load ended.

**Cause.** The import was one queue among those of the connections, so each of its turns waited for a turn of every backlog.

**Fix.** The task queues of moves always take their turn among the queues that have just got work, which alternate with the backlogs. Expiry and migration keep their priority.

**Cost.** During a move, an overloaded group gives it up to half of its turns.

**Test.** `MoveStarvationTest.moveFinishesBeforeTheBacklogOfItsTarget`.
