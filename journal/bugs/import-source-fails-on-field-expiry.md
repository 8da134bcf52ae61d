# One expiring hash field made `import --source` fail

**Found by** an independent test of migrations from Valkey.

**How it showed.** Valkey 9 closed the connection, and the message asked about TLS.

**Cause.** Without `REPLCONF version`, Valkey writes RDB version 11, which cannot hold that hash.

**Fix.** The import announces version 9.0.0, and mentions TLS only if the server has answered nothing. It refuses a snapshot with the record of an unfinished `CLUSTER MIGRATESLOTS`.

**Cost.** None.

**Test.** `SourceImportTest`.
