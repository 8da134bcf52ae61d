# A replica exited if its disk filled while it installed a snapshot

**Found by** an independent test of disk faults.

**How it showed.** Exit code 4 with "cannot open the installed image".

**Cause.** The identity had switched and the old store was closed, so the installation could not be repeated, and its `ENOSPC` was made fatal.

**Fix.** Only the opening is repeated, after the replaced directory is deleted. It waits within the installation and keeps the volume's lock: returning in between would have let maintenance find a closed volume.

**Cost.** None.

**Test.** `ImageTest.anInstallationWaitsForSpaceAfterDeletingTheReplacedData`.
