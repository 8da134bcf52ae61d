# Each condition of a query counts towards its limit on examined rows

**Found by** an independent test of the clients.

**How it shows.** A count with four conditions, which all 420,000 records of a group met, failed at the limit of 2 million rows. With one of them it worked.

**Cause.** `IndexSearch.selectScan` advances the scans of all conditions until one ends, and the search then reads that one again. So n such conditions allow 2 million / (n + 1) rows.

**Fix.** The selection has a budget of its own, 4 million rows, and takes the first condition when that is used up. A smaller one would give up on queries that worked before.

**Cost.** A query can pass up to 6 million rows instead of 2 million.

**Open.** Beyond that budget, the first condition can exceed the limit although another would not. An exact choice needs statistics, or 2 million rows for each condition.

**Test.** `IndexMovesTest.queryWithManyConditionsCountsWhatOneOfThemCan`.
`LargeIndexSearchTest.querySucceedsIfItsLastConditionIsTheMostSelective` is expected to fail. Its reader repeats rows instead of storing millions.
