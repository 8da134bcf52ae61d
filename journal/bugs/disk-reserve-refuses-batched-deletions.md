# Below the disk reserve, a gateway fails a deletion that is pipelined with a read

**Found by** an independent test of the gateway.

**How it shows.** A pipeline of `LPOP` and `LLEN` on one key got `NOTAPPLIED` twice, after the timeout. Each works alone, and the pipeline works at the leader.

**Cause.** The gateway joins them in one `RJ.BATCH` under a token. `DataGrowth` counts a read under a token as growth, so the leader refuses the whole batch, and the gateway repeats it unchanged.

**Open.** No fix has been tried yet. A batch should end before its first command that may add data, as it does before other refusals.

**Test.** `SpaceShortageTest.batchExecutesTheDeletionBeforeARead`, expected to fail.
