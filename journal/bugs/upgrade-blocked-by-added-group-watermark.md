# A member that briefly ran 0.1.0 after `add-groups` never started again

**Found by** an independent test of upgrades.

**How it showed.** Exit code 2 with the right `cluster.toml`: "the volume has a watermark of group 1".

**Cause.** 0.1.0 saves the watermarks of added groups with those of the initial ones, and any such entry counted as proof of an edited `groups`.

**Fix.** The check accepts a group that `group-changes` lists.

**Cost.** None.

**Test.** `WatermarkFileTest.acceptsAnAddedGroupAmongTheInitialOnes`.
