# The cursor file of an idle pipeline expires during a slot move (open)

- **Found by** an independent test of the change feed, on real processes.
- **Symptom:** the consumer of `changes --cursor-file F | consumer` read one change. Slots with 160 MB of values then moved without emptying a group, and no write followed.
  The command got SIGTERM 20 s later, and its immediate restart failed with `CURSOREXPIRED`. No gap is silent, but the consumer must copy everything again. With output to `/dev/null`, the restart succeeds.
- **Cause:** `ChangeOutput.updateDeliveredCursor` needs a further read from the pipe. A move prints no line, but fills the target's log.
  `ChangesCommand.printChanges` [forces a checkpoint](idle-pipe-keeps-old-cursor.md) only when a stream ends.
- **Fix:** none was tried.
- **Untested idea:** also force a checkpoint when the saved cursor has lagged for some seconds.
- **Test:** `ChangeOutputTest.cursorPassesASlotMoveWhileThePipeIsIdle` is expected to fail. It shows that the cursor is not saved, not its expiry. It has no clock, so a fix with a delay must add one.
