# One missed deadline makes the Java client refuse healthy calls

- **Found by** an independent test of the [start deadlines](java-writes-time-out-after-outage.md). No release had it.
- **Symptom:** in a closed loop of 3,000 threads, one call with a short timeout was refused. From then on, over half of all calls were.
  Likewise, while writes to a partitioned index were retried because its group was down, plain writes to a healthy group were refused.
- **Cause:** every missed deadline beside 64 pending calls counted as an overload, and the resulting refusals prolong the shedding.
- **Fix:** the answered calls must be slow too: all over 100 ms if the misses exceed 5% of them, and otherwise over 2.5 s.
- **Cost:** with timeouts near 100 ms, only a growing backlog starts the shedding. A closed loop whose latency exceeds 2.5 s is still shed after one miss.
- **Tests:** `LoadShedderTest.missedDeadlinesStartTheSheddingOnlyIfTheyAreFrequent` and `missedDeadlinesStartNoSheddingWhileOtherCallsAreAnsweredPromptly`.
