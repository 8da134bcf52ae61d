# `SCAN`s in a transaction stalled the writes of a loaded group

**Found by** an independent test of the record service, from a lead in a code review.

**Symptom.** Beside heavy writes, a transaction of 300 `SCAN 0 COUNT 1` delayed a small `SET` by over 2 s.

**Cause.** Each cursor over several slots copied all pending rows of its range on the writer's loop, and the copy did not count as work.

**Fix.** `PendingRowIndex` walks the slots in order and copies no row. Counting the copy as work would have sent these transactions to a fork, whose
repeat locks all slots.

**Cost.** The first such cursor after a change sorts the ids of the slots that have pending rows.

**Test.** `RowOverlayTest.shortScansDoNotCopyThePendingRows`.
