# Below the disk reserve, a gateway fails a deletion that is pipelined with a read

**Found by** an independent test of the gateway.

**How it shows.** A pipeline of `LPOP` and `LLEN` on one key got `NOTAPPLIED` twice, after the timeout. Each works alone, and the pipeline works at the leader.

**Cause.** The gateway joins them in one `RJ.BATCH` under a token. `DataGrowth` counts a read under a token as growth, so the leader refuses the whole batch, and the gateway repeats it unchanged.

**Fix.** Below the reserve, only a batch's first command decides whether it is refused, and it ends before a later one that may add data. The gateway sends the rest as a new batch, and reads then need no token.

**Cost.** Below the reserve, a pipeline needs a further round trip at each change from deletions to reads.

**Tests.** `SpaceShortageTest.batchExecutesTheDeletionBeforeARead` and `batchEndsBeforeAStepThatMayAddData`.
