# A move out of a group with a full token table stops the target's writes

**Found by** an independent test of moves at the limit of the token table.

**How it shows.** A slot with 8 GiB of stored replies moved to an idle group; the plan showed 0.0 MiB. The target then refused every write with a token, also to its other slots.

**Cause.** `TokenTable.importResult` counts each imported reply towards the target's limit for the current window.

**Open.** No fix has been tried yet. Imported results could be exempt from that limit.

**Test.** `TokenTableTest.importedResultsLeaveRoomForNewTokens` is expected to fail.
