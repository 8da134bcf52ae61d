# A watched EXEC got MOVED after the leadership had left and returned

**Found by** an independent test of the record commands.

**Symptom.** `EXEC` replied `MOVED` instead of nil. A client that follows it repeats the transaction where it watches nothing.

**Cause.** Two paths answer a write behind a redirected one with that redirection, and both skipped the check for a local `WATCH`.

**Fix.** `Request.replaceWatchedRedirection` applies to every error of a request. The later writes are still refused.

**Cost.** None.

**Test.** `TransactionTest.abortsIfLeadershipLeftAndReturnedBehindARedirectedWrite`.
