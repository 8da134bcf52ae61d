# `import --source` took stale keys from a primary that did not own their slot

**Found by** an independent test of migrations from Valkey.

**How it showed.** After an abandoned `MIGRATE`, the import had an old balance and a deleted session.

**Cause.** The converter got the snapshots without their primaries' slots.

**Fix.** It omits and counts the keys of other slots. Files do not name their owner, so two files of a cluster that share a slot are refused. Those before Valkey 8 and Redis 7.4 cannot be told from standalone servers' files, of which the first value remains.

**Cost.** None.

**Test.** `RdbConverterTest` and `SourceImportTest`. `refusesFilesOfAClusterBeforeValkey8ThatShareAKey` is expected to fail: refusing every shared key would also refuse the merge of standalone servers, and still miss a key that its owner has deleted.
