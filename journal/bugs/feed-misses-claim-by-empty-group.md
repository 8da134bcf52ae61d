# A cursor of a lost and removed group timed out for ever

- **Found by** an independent test of slot moves.
- **Symptom:** a group without slots claimed those of a lost group, which was then removed. `changes` printed timeouts, and never `CURSORINVALID`.
- **Cause:** only a reader of the claimant's stream sees an adoption, and no handoff leads to the new stream of a group that had no slots.
- **Fix:** every member answers a cursor of a removed group with `CURSORINVALID`, and the Java client asks another group when the cursor's is not listed ([feed-loses-emptied-group](feed-loses-emptied-group.md)).
- **Cost:** none. Between the claim and `remove-group`, the consumer still gets timeouts.
- **Test:** `ChangeFeedTest.cursorOfARemovedGroupIsInvalid`.
