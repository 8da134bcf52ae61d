# SIGTERM during the JVM's start exits with 143

**Found by** an earlier test, whose record was not kept.

**How it shows.** A process that gets SIGTERM right after its start exits with 143 instead of 0. It has opened neither its volume nor a port by then.

**Cause.** `ServerMain` installs the hook that sets the exit code. Until then, the signal ends the launcher or the JVM.

**Open.** No fix was tried. A trap of the launcher ends at its `exec`, and an ignored signal would be lost. A launcher that stayed as the JVM's parent could translate the code,
but could not pass on SIGKILL or SIGSTOP.

**Test.** `EarlySignalTest`, expected to fail.
