# The Java client could not send MSETEX or MEMORY USAGE

**Found by** an independent test of the clients.

**Symptom.** `MSETEX` got `CROSSSLOT`, and `MEMORY USAGE` was redirected until its deadline.

**Cause.** The client took the first argument for the key.

**Fix.** For these two commands it takes the second.

**Cost.** None.

**Test.** `RejoinClientTest.findsAKeyThatFollowsACountOrASubcommand`.
