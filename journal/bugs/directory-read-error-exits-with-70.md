# A failed read of a directory exited with 70 instead of 4

**Found by** an independent test of disk faults.

**How it shows.** One `EIO` from `getdents64` ended a process with a stack trace and the code of a violated invariant. A scheduler could not tell that the volume had failed.

**Cause.** The JDK's directory streams throw unchecked exceptions, and only an `IOException` counts as a failure of the volume.

**Fix.** Every listing of a volume goes through `Directories`, which rethrows the cause.

**Cost.** None.

**Test.** `DirectoriesTest`.
