# `changes` exited if its password file was invalid at the moment of a timeout

**Found by** an independent test of the feed, by reading.

**Cause.** After a timeout the command takes a changed password or CA file. A half-written one, or an invalid address file, then threw a configuration error.

**Fix.** It prints the error, keeps its client, and reads the files again after the next timeout.

**Test.** `ChangeFeedTest.commandContinuesAfterAPasswordRotation`.
