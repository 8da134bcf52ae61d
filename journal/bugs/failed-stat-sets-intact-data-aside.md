# One failed `stat` made a member give up its intact data

**Found by** an independent test of disk faults.

**How it showed.** One injected `EIO` from `stat` during a start gave `data-1/store is missing`, and the member set its data aside.

**Cause.** `Files.isDirectory` returns false for every I/O error, and the callers took false as proof of absence. The same call guarded the log's
directory and the rename to `set-aside-N`, and `Files.isRegularFile` guarded the shared lock.

**Fix.** `LocalDisk` reads the attributes, and treats only `ENOENT` as absence. Any other error ends the start with code 4.

**Cost.** None.

**Test.** `DamagedVolumeTest.aFailedStatGivesUpNothing`, in which a symbolic link to itself makes `stat` fail.
