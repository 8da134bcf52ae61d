# Duplicates of a move gave claimed slots a second owner

**Found by** an independent test of slot moves, from a known issue.

**Symptom.** The target had lost a move in a forced recovery, and the source had claimed the slots. Replayed requests then made the target import and acquire them.

**Cause.** The target checked only its own log, which had no trace of the move or the claim.

**Fix.** A target starts an import only after the source has reported, in reply to a later request, that the move is undecided. Unlike a history id in the requests, that needs no new wire format.

**Cost.** One more round trip and one more commit at the source for each move.

**Test.** `SlotOwnerTest.duplicatesOfALostMoveGiveClaimedSlotsNoSecondOwner`.
