# After 17 aborts, a ballot prefers an outdated import

**Found by** an independent test of forced recoveries.

**How it showed.** A move was aborted after its target had a complete copy, and could not tell the target. The source wrote on, aborted 16 further moves, and was forced from its complete log. The ballot gave the slot to the target's older copy.

**Cause.** Only the list of the last 16 aborts showed that the source's log had passed the freeze.

**Fix.** The abort of a move that was ever frozen stays in that list, without its reason, until the next ballot ends. That ballot's number then proves the same.

Forgetting it once the target confirms the discard was rejected: the target can be forced back to a log that has the import. Storing the freeze's position in the import would need a new format.

**Cost.** 20 bytes in the ownership row for each such abort between two ballots. No format change; a leader of 0.3.0 still drops the oldest entry.

**Test.** `SlotRecoveryTest.sourceThatHasAbortedIsNewerThanTheCompleteImport`.
