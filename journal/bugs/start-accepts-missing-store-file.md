# A start took a store without its blob file for intact

**Found by** an independent test that damaged stopped volumes.

**How it showed.** The member rejoined as intact, and counted toward a quorum without its large values.

**Cause.** RocksDB's open checks the table files, but no blob file.

**Fix.** A read-only open first checks that every table and blob file exists, and that their sizes add up to those in the manifest.

**Cost.** A start reads the manifest twice, and calls `stat` for each file. Not measured.

**Test.** `DamagedStoreTest.missingOrTruncatedBlobFileIsFoundAtOpen`.
