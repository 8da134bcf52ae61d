# `FT.INFO` omits `num_docs` if the first field has many tags

**Found by** an independent test of the indexes.

**How it shows.** An index of 30,000 hashes with four tags each had no `num_docs`, although the manual promises it up to 100,000 records in a group.

**Cause.** `IndexSearch.countRecords` applies that limit to the rows of the first field, of which a record has one for each tag.

**Fix.** The count stops at 100,000 matches. It scans a numeric field if there is one, as does the query `*`.

**Cost.** Without a numeric field, it reads up to 64 rows for each record.

**Test.** `IndexMovesTest.infoCountsRecordsWithManyTags`.
