# The space for the marker of a discarded store could be lost

**Found by** a reading of the code.

**How it showed.** On a disk that another writer keeps full, writing the marker failed, so the member could not delete its store.

**Cause.** The reserved file was deleted just before the marker was written, in order to shorten it.

**Fix.** The reserved file is overwritten and then truncated. A copy-on-write file system can still need free space for that.

**Cost.** None. The file's format is unchanged.

**Test.** `SpaceShortageTest.storeIsDiscardedWithoutAllocatingSpace`.
