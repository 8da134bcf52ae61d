# A move into an overloaded group does not finish

**Found by** an independent test of slot moves.

**How it showed.** With 600 connections that kept 200 writes each outstanding at the target, under 1 MiB was copied in 45 s. The move finished when the load ended.

**Cause.** The import is one queue among those of the connections, so each of its turns waits for a turn of every backlog.

**Open.** No fix has been tried yet. Task queues could get a share of each entry, as in `EntryBuilder.runOnlyTasks`; that also changes the priority of the other tasks.

**Test.** `MoveStarvationTest.moveFinishesBeforeTheBacklogOfItsTarget`, expected to fail.
