# A short restart of the witness ended a refusal and lost a write

- **Found by** an independent test of recovery, on real processes.
- **Symptom:** a write was on three data members and the witness. All were killed, and those three started from copies without it, which is beyond the fault bound.
  The witness started 0.7 s after the data members, and blocked the recovery. When it was restarted 6 s later, the group recovered without the acknowledged write, although the witness was down for less than the 3 s of `timing.witness_delay`.
- **Cause:** the witness's position counted only while its report was current. After that, only the bounded wait delayed the recovery, and its timers had expired while the witness was present.
  Since [the members report their expired timers](restarts-renew-witness-wait.md), a coordinator that restarted with the witness did not wait either. That case was a regression.
- **Fix:** each data member retains the latest witness position that is after its own log, and reports it. Its peers retain it too, so a restarted coordinator learns it again.
  The position blocks a recovery as the running witness would, and only in its own history, so `force-recover` is not affected. A member drops it when it hears a leader.
- **Rejected, not built:** resetting the timers on such a report. The write would still be lost once the witness had been down for 3 s.
- **Cost:** one nullable field in each report of peer protocol 3, so the unreleased builds with that protocol cannot run beside this one. Stopping the witness, or giving it an empty volume, no longer ends the refusal: that takes a volume with the position, or `force-recover`, as `status` advises.
- **Limits:**
  - The position is in memory. If all data members restart at once while the witness is down, the recovery goes on after the witness delay, as with [a witness that never started](detached-intact-volume.md). Persisting it needs a change of the volume's format, which was not tried.
  - A coordinator on an earlier build neither waits for the witness nor retains its position, and such a member relays nothing.
- **Tests:** in `UnwitnessedWriteTest`, `refusesAfterARestartOfAWitnessThatStartedLast`, `refusesWithoutTheWitnessWhileOneMemberRetainsItsPosition` and `refusesAfterTheWitnessLosesItsVolumeUntilAForcedRecovery`.
  Two expected failures show the limits: `refusesWithoutTheWitnessAfterAllDataMembersRestartAtOnce`, and `EarlierBuildTest.mixedBuildsWaitForTheWitnessBeforeRecoveringFromCopies`.

**Outcome.** The coordinator now saves the position when it refuses, and `refusesWithoutTheWitnessAfterAllDataMembersRestartAtOnce` passes. A witness that starts after the recovery [stops the group](../outside-evidence.md).

The test class that is named here was deleted with the [support for peers of 0.1.0](../older-peers.md).
