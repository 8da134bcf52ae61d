# The cursor file of an idle pipeline missed a group that was filled and emptied

- **Found by** an independent test of the fix for [the cursor of an idle pipeline](idle-pipe-keeps-old-cursor.md).
- **Symptom:** while `changes --cursor-file F | consumer` was paused, slots moved to an empty group and back. The feed passed both moves, and the group was removed. The next start failed with `CURSORINVALID`.
- **Cause:** the command compared the cursor's groups before and after a poll. One poll passed both moves, so the group was in neither set.
- **Fix:** the command saves the cursor whenever a poll has passed the end of a stream.
- **Cost:** `ChangeFeed.getEndedStreamCount` is new.
- **Test:** `ChangeFeedRoutingTest.feedCountsTheEndOfAStreamThatEntersAndLeavesTheCursorInOnePoll` covers the count, and the second case of `IdlePipeTest` its use by the command.
