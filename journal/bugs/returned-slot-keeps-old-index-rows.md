# A rebuild kept the index rows of a returned slot's older copy

**Found by** an independent test of the [fix that replaces such a copy](rebuild-prefers-older-copy-of-returned-slot.md), which caused it, on real processes.

**How it showed.** After `force-recover --from-backup`, `FT.SEARCH` returned and counted a large hash that the slot's later owner had deleted. With its content, the query failed.

**Cause.** `OfflineImport` dropped the slot's rows in key order, so the field rows before the records. A record's index rows are derived from its field rows.

**Fix.** It drops the records first, as it already did for an unfinished move. Both cases share that code.

**Cost.** A second scan of the replaced slots.

**Test.** `IndexRowsTest.offlineImportLeavesNoRowOfAReplacedRecord`. It needs two records, because the first still sees the field rows that its own log entry has deleted.
