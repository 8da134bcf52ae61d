# A move of more than about 600 ranges was refused with HTTP 413

**Found by** an independent test of slot moves.

**How it showed.** `move-slots` with 1,200 scattered slots reported "not started" for a minute, and then failed.

**Cause.** The HTTP port accepts a body of 16 KiB, and neither planner split a move.

**Fix.** `MovePlanner` splits the moves of `move-slots` and `rebalance` at 500 ranges. `claim-slots` is not split, because that would make a claim partial, so it keeps the limit.

**Cost.** Each part has a freeze of its own.

**Test.** `SlotOperationsTest.plansScatteredSlotsAsMovesThatFitInAnHttpRequest`.
