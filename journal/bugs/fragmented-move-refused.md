# A move of more than about 600 ranges was refused with HTTP 413

**Found by** an independent test of slot moves.

**How it showed.** `move-slots` with 1,200 scattered slots reported "not started" for a minute, and then failed.

**Cause.** The HTTP port accepts a body of 16 KiB, and neither planner split a move.

**Fix.** `MovePlanner` splits the moves of `move-slots` and `rebalance` at 500 ranges. `claim-slots` is split in the same way. A larger body was rejected, since 128 unauthenticated connections could each fill it.

**Cost.** Each part has a freeze of its own. A claim can succeed in part; its error then names those slots, and it can be repeated.

**Test.** `SlotOperationsTest.plansScatteredSlotsAsMovesThatFitInAnHttpRequest` and `claimsScatteredSlotsInPartsThatFitInAnHttpRequest`.
