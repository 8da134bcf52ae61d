# A rebuilt group answered from a dropped index, and `export` omitted the indexes

**Found by** an independent test of the backup tools.

**How it showed.** After an index was replaced and the group rebuilt from an earlier backup, a namespace's query omitted a record. After a rebuild of slot 0's owner, `export` wrote no `indexes.json`.

**Cause.** Only a command that saw two groups' catalogs spread the latest one. A namespace's query asks one group, and `export` read one.

**Fix.** A ballot with an unconfirmed group sends the latest catalog to every group between its lock and its verification (`CatalogSync`). The catalog travels in parts of its own, not in the ballot's request, because the HTTP port accepts 16 KiB. `export` takes the latest catalog of all groups.

A leader of 0.3.0 is skipped. A restored cluster runs no ballot, so a group that was backed up during a change of the catalog keeps its own until the next command that asks several groups.

**Cost.** One more request to each group in such a ballot.

**Test.** `RebuildGroupTest.rebuiltGroupHasTheLatestIndexCatalog`, and `MovedSlotsRestoreTest.anExportHasTheLatestCatalogOfAnyGroupAndNoTemporaryKey`.
`MovedSlotsRestoreTest.aRestoredGroupHasTheLatestCatalogOfAnyGroup` is expected to fail.
