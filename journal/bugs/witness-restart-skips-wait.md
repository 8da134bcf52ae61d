# A short restart of the witness ends a refusal and loses a write (open)

- **Found by** an independent test of recovery, on real processes.
- **Symptom:** a write was on three data members and the witness. All were killed, and those three started from copies without it, which is beyond the fault bound.
  The witness started 0.7 s after the data members, and blocked the recovery. When it was restarted 6 s later, the group recovered without the acknowledged write, although the witness was down for less than the 3 s of `timing.witness_delay`.
  If the witness starts first, the group keeps refusing.
- **Cause:** `WitnessWait.updateTimer` starts the timer while the witness is briefly missing, and only a leader resets it. It expires while the witness is present, so the next silence gets no wait. The witness's reported position is not retained.
  Since [the members report their expired timers](restarts-renew-witness-wait.md), a coordinator that restarts with the witness does not wait either. That case is a regression; the loss after a restart of only the witness is older.
- **Fix:** none was tried.
- **Untested idea:** reset the timer and its flag whenever a witness reports a later position than the best data log. A reset on every report would let a flapping witness renew the wait. Also keep that position in `Assessor.watermarks`.
- **Test:** `UnwitnessedWriteTest.refusesAfterARestartOfAWitnessThatStartedLast` is expected to fail. It restarts only the witness. `refusesAfterARestartOfAWitnessThatStartedWithTheDataMembers` is its control.
