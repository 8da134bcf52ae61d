# The cursor file of an idle pipeline still needed a removed group

- **Found by** an independent test of the fix for [a cursor that passed unread lines](changes-cursor-passes-unread-lines.md).
- **Symptom:** `changes --cursor-file F | consumer` ran while a group was emptied and removed, and no write followed. Its next start failed with `CURSORINVALID`.
- **Cause:** with a pipe, a cursor is saved only after a further read, and a move prints no line.
- **Fix:** when a group leaves the cursor, the command saves the cursor at once, followed by the lines that are not known to be handled. The next run prints them first.
  The cursor alone would lose lines in the consumer's buffer, and an extra line to cause a read would change the output.
- **Cost:** until the consumer reads again, the cursor file (mode 0600) holds record data, and earlier builds refuse it as damaged. The undelivered lines stay in memory. `ChangeFeed.getCursorGroups` is new.
- **Test:** `ChangeOutputTest.forcedCheckpointHasTheUndeliveredLinesUntilALaterRead`, and `IdlePipeTest` for the command.
