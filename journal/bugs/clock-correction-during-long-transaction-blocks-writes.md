# A clock correction during a long transaction blocked all writes

**Found by** an independent test of the commands.

**Symptom.** After a majority of clocks went back by an hour, every write got `NOTAPPLIED`, while `status` called the group healthy.

**Cause.** While the logged clock is ahead, only the sweeper runs. It was already waiting for the slot lock of a repeated transaction, whose holder could
not run. It could wait in the same way for one of the three forks.

**Fix.** In that state the sweeper's wait for a lock is cancelled, and the deletion of an expired key is always admitted to a fork. The holder of a
lock never waits for another lock, since the sweeper can now hold one on the same slot. The check at the merge keeps that safe.

**Cost.** One more fork may run, for the sweeper, and one for each export.

**Test.** `StaleForkTest.aLockDoesNotBlockTheSweepThatACorrectionOfTheClockWaitsFor` and `admittedForksDoNotBlockTheSweepThatACorrectionOfTheClockWaitsFor`.
