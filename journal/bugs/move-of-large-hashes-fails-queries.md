# After a move of many large hashes, queries are slow or fail

**Found by** an independent test of the indexes.

**How it shows.** After a move of 330,000 hashes of 2.1 KB, a query for one record took up to 4.7 s instead of 10 ms. For over 20 s, it failed at the limit on examined rows. Hashes of 1.9 KB had no such effect.

**Cause.** The target defers the index rows of every hash that is not packed until it owns the slot. Until its builder has caught up, each query reads all deferred records, and each counts as eight rows.

**Fix.** The target indexes such a hash right after the batch that brings or changes it, and defers it again before a batch changes its fields. So its index rows always follow from the field rows that the target has, which is how they are found for deletion.
A scanned record can be ahead of its batch's log position. If it was renamed meanwhile, its fields would still change under the old key, and leave stale rows. It therefore stays deferred if its version exceeds the last one of the previous batch's snapshot.

Indexing in the builder before the freeze was rejected: the freeze would have to wait for it, and each later change needs the same care. `INDEXBUILDING` would be an outage.
The rebuild of a group dropped a move's field rows before their records, which would leave the same stale rows. It now drops the records first.

**Cost.** The move reads each such hash's indexed fields at the target. In one native run each on four contended vCPUs, the original move took 68 s before and 67 s after, and the slowest query 10 s and 0.1 s. It needs format 7, because an earlier leader would not defer a record again.

**Tests.** `IndexMovesTest.targetAnswersNoQueryFromDeferredRecords` and `unpackedHashesThatChangeDuringAMoveKeepTheirExactRows`, and a mutant in `IndexMutationTest`.
