# A full disk stopped writes while a third of it was flushed log

**Found by** an independent test of disk faults.

**How it showed.** A flush of a few MiB found the disk full, and the group stayed unavailable, with 400 MiB of flushed log on each volume.

**Cause.** The log gave up its flushed segments only if its own next segment did not fit, and then kept the files for reuse.

**Fix.** While an apply waits for space, maintenance deletes the flushed and the unused segments.

**Cost.** A lagging peer then needs a snapshot, and a lagging feed's cursor expires.

**Test.** `SpaceShortageTest.flushedLogIsDeletedForAStoreThatWaitsForSpace`.
