# An index without a prefix returned an import's temporary hashes

**Found by** an independent test of earlier testers' leads.

**How it showed.** After a killed and repeated import of ten large hashes, a query had eleven hits. An export had the temporary key too.

**Cause.** They are ordinary keys, which the empty prefix matches.

**Fix.** Queries, exports and `restore-records` skip keys of exactly that form. They are still indexed: otherwise a leader of 0.3.0 would write index rows that a later leader's rename leaves behind. `SCAN`, `DBSIZE` and the feed show them until they expire.

**Cost.** A comparison of each hit's first byte.

**Test.** `IndexTest.importCreatesTheIndexesOfAnExport`, and `MovedSlotsRestoreTest.anExportHasTheLatestCatalogOfAnyGroupAndNoTemporaryKey`.
`ScanTest.temporaryKeyOfAnInterruptedImportIsNeitherListedNorCounted` is expected to fail. The feed cannot omit these keys, since the final rename is a patch that builds on them, and `DBSIZE` reads a replicated count, which all releases must compute alike.
