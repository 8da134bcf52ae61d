# A locked directory was reported with the name of an exception class

**Found by** a review of the commands' error messages.

**How it showed.** A second `backup` into the same directory printed `io.rejoindb.storage.disk.VolumeLockedException` before its message.

**Cause.** Only `inspect` caught that exception.

**Fix.** The error handler of all commands prints just its message.

**Cost.** None.

**Test.** `RootCommandTest.namesALockedDirectoryWithoutAnExceptionClass`.
