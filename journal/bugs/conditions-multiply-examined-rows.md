# Each condition of a query counts towards its limit on examined rows

**Found by** an independent test of the clients.

**How it shows.** A count with four conditions, which all 420,000 records of a group met, failed at the limit of 2 million rows. With one of them it worked.

**Cause.** `IndexSearch.selectScan` advances the scans of all conditions until one ends, and the search then reads that one again. So n such conditions allow 2 million / (n + 1) rows.

**Open.** No fix has been tried yet. The selection should have a smaller budget of its own, and take any scan when that is used up.

**Test.** `IndexMovesTest.queryWithManyConditionsCountsWhatOneOfThemCan`, expected to fail.
