# A move of more than about 600 ranges was refused with HTTP 413

**Found by** an independent test of slot moves.

**How it showed.** `move-slots` with 1,200 scattered slots reported "not started" for a minute, and then failed.

**Cause.** The HTTP port accepts a body of 16 KiB, and neither planner split a move.

**Open.** No fix has been tried yet.

**Test.** `SlotOperationsTest.plansScatteredSlotsAsMovesThatFitInAnHttpRequest`, expected to fail.
