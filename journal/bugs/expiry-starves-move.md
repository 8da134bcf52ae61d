# A move did not finish while keys of other slots kept expiring

**Found by** an independent test of slot moves.

**How it showed.** At 70,000 expiries per second in other slots, a move of one key stayed `EXPORTING` until the last key had expired, for 25 to 36 s.

**Cause.** `Exporter.freezeSlots` needed an entry in which the whole group has no expired key. A round of deletions that misses the cache ends in a later entry, whose clock has expired further keys.

**Fix.** The freeze waits only for the expired keys of its own slots. `SlotExpiryScan` passes the keys of the others without deleting them, and gets ahead of the clock.
A first version scanned only on the writer's loop. It passed the test, but the real move still took 35 s on a busy machine. A worker now passes long runs of other keys, and the move took 4 s, on a quieter machine.
Freezing first was rejected, because the deletions would lengthen the freeze. Raising the target's clock to the source's would expire the target's own keys early.

**Cost.** While a freeze is being prepared, a write with an expiry computes one more comparison. A slot whose own keys expire faster than they can be deleted still delays its freeze.

**Test.** `MoveStarvationTest.moveFinishesWhileKeysOfOtherSlotsExpire`.
