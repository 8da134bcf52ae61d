# A move out of a group with a full token table stops the target's writes

**Found by** an independent test of moves at the limit of the token table.

**How it shows.** A slot with 8 GiB of stored replies moved to an idle group; the plan showed 0.0 MiB. The target then refused every write with a token, also to its other slots.

**Cause.** `TokenTable.importResult` counts each imported reply towards the target's limit for the current window.

**Fix.** Imported results do not count towards that limit. The check of the target's free space already includes the source's tokens.

**Cost.** For a window after a move, a target's tokens can take more than 8 GiB, and `token_bytes` omits the imported ones. So does the estimate of a further move, which is still aborted when space runs out.

**Test.** `TokenTableTest.importedResultsLeaveRoomForNewTokens`.
