# `rolling-restart` passed its hook an outdated address

**Found by** an independent test of the operator's tools.

**How it showed.** A member moved during the roll, and the hook got its former address.

**Cause.** Each member's status was taken once, at the start.

**Fix.** The hook gets the status of the round that found the restart safe. A member that has lost its seat, or has left the drained machine, is skipped.

**Cost.** None.

**Test.** `RollingRestartTest.passesTheHookTheAddressAtTheTimeOfTheRestart`.
