# After a move of many large hashes, queries are slow or fail

**Found by** an independent test of the indexes.

**How it shows.** After a move of 330,000 hashes of 2.1 KB, a query for one record took up to 4.7 s instead of 10 ms. For over 20 s, it failed at the limit on examined rows. Hashes of 1.9 KB had no such effect.

**Cause.** The target defers the index rows of every hash that is not packed until it owns the slot. Until its builder has caught up, each query reads all deferred records, and each counts as eight rows.

**Open.** No fix has been tried yet. The target should index them before the freeze, and defer only those that change afterwards.

**Test.** `IndexMovesTest.targetAnswersNoQueryFromDeferredRecords`, expected to fail. It counts the deferred records of a small move.
