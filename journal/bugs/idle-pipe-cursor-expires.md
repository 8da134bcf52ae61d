# The cursor file of an idle pipeline expired during a slot move

- **Found by** an independent test of the change feed, on real processes.
- **Symptom:** the consumer of `changes --cursor-file F | consumer` read one change. Slots with 160 MB of values then moved without emptying a group, and no write followed.
  The command got SIGTERM 20 s later, and its immediate restart failed with `CURSOREXPIRED`. No gap is silent, but the consumer must copy everything again. With output to `/dev/null`, the restart succeeds.
- **Cause:** a cursor was saved only after a further read from the pipe, or [when a stream ended](idle-pipe-keeps-old-cursor.md). A move prints no line, but fills the target's log.
- **Fix:** when an undelivered cursor advances without a line, the next save is a forced checkpoint: the latest cursor, followed by the lines that are not known to be handled.
  A forced checkpoint used to discard the earlier checkpoints, so frequent ones would have kept every line of a lagging consumer. Those checkpoints now stay, and release their lines.
- **Result:** the restart exits with 0. A slow consumer that was killed after each of six moves missed none of 360 changes. An idle cluster caused no save in 30 s.
- **Cost:** the cursor file holds record data after any entry without a line, until the consumer has read past those lines. While such entries continue, it is rewritten with the lines up to five times a second.
  In an independent test, a leader change after a large transaction grew the file to between 15 and 122 MB.
- **Test:** `ChangeOutputTest.cursorPassesASlotMoveWhileThePipeIsIdle` and `repeatedForcedCheckpointsOmitTheHandledLines`.
