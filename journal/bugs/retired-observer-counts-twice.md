# Retired names count as observers

**Found by** an independent test of the observers, on real processes. **Fixed.**

**Symptom.** Two retired machines and one current member of the observer group ran. A rolled-back group took them for a majority, recovered, and served a stale value.

**Cause.** Without a view, every known name of the group is asked, and `ObserverRound` counted the answers by name.

**Fix.** Each answer has the seats in the observer's log, and only the holders in the latest log count, for fetches and syncs. [The argument](../observer-rounds.md) says why that suffices.

**Cost.** One more message each way per observer. An observer counts only once its volume is open, so a cold start waits for that too. Observers of 0.3.0 report no seats, and count by name unless another answer excludes them.

**Test.** `ObserverRoundTest`.
