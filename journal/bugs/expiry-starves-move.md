# A move does not finish while keys of other slots keep expiring

**Found by** an independent test of slot moves.

**How it showed.** At 70,000 expiries per second in other slots, a move of one key stayed `EXPORTING` until the last key had expired, for 25 to 36 s.

**Cause.** `Exporter.freezeSlots` needs an entry in which the whole group has no expired key. A round of deletions that misses the cache ends in a later entry, whose clock has expired further keys.

**Open.** No fix has been tried yet. The source could freeze first, and then delete the expired keys of the frozen slots only.

**Test.** `MoveStarvationTest.moveFinishesWhileKeysOfOtherSlotsExpire`, expected to fail.
