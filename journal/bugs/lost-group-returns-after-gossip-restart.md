# A lost group served its old slots while the claimant was down

**Found by** reading the fix for [a returning group](lost-group-returns.md), and reproduced on real processes.

**How it showed.** Group 0 claimed slots of the lost group 1, and overwrote a key. Groups 0 and 2 stopped, and groups 2 and 1 started. Group 1 reached group 2, and returned the old value.

**Cause.** Only the claimant's leader published the claim, and the others kept it only in memory.

**Fix.** Every replica saves the ranges that a group owns after skipping a lost group in the file `slot-claims`. While that group has no view, gossip passes them on, and `DisputeMonitor` takes them as hints.
A view replaces them [unless it is older](old-view-erases-stored-claims.md), and an entry without ranges replaces an older one. A cluster in which no lost group was skipped has no such file or message.
Saving whole views was rejected: their addresses and leaders would override the configured ones after a cold start.

**Cost.** One file, and one gossip message in peer protocol 3. The hint of a claimant that is lost in turn now survives a cold start, so the returned group needs `--resolve-disputes --lost-group`.
A replica starts the write when the view arrives, and loses it in a crash before its end. A leader on an earlier build gets no stored claims, and still serves.

**Test.** `StoredClaimsTest`.
