# A restore to a time is refused around a rebalance

**Found by** reviews of the [point-in-time restore](../point-in-time-restore.md) and of the manual.

**How it showed.** With 2 s of clock skew during moves, `restore --time` refused 21 to 23% of the tested times. After `add-groups`, the new groups cannot be restored to a time before the next backup. The start of a feed had [a similar bug](feed-cannot-open-during-rebalance.md).

**Cause.** The restore compares the owners by each group's own clock, and moves the time back by at most 1 s. A replay needs a backup of its group.

**Fixed: added groups.** The archiver follows a group that the latest backup lacks from its first entry, and a restore replays that onto an empty store. It does so only for the group's initial history,
because a later one lacks the writes that a forced recovery lost. `aTimeIsRestoredBetweenTheAdditionOfAGroupAndTheNextBackup` and `RestoreCompletenessTest.anAddedGroupIsRestoredFromABackupThatPrecedesIt` show it.

**Open: skewed clocks.** Shifting one group's time would break the promise for its other slots. A fix must take the moving slots from another instant than the rest of their group, which for `restore` means rewriting a store; it was not built.
Under load, some of these times have no right state at all: if the target's clock is 2 s behind, its write from before the time can build on one that the source took over a second after the time.
Moving the time back by up to a minute was tried. It made the test below pass, but an export then succeeded without a write that the target had acknowledged before the time,
so it was undone; `aTimeWithoutARightStateIsRefused` has that case.
The error names the latest earlier time that works. `MovedSlotsRestoreTest.aTimeIsRestoredWhileSlotsMoveToAGroupWhoseClockIsTwoSecondsBehind` is expected to fail.

**Fixed: the feed.** `FeedStarterTest` shows that a feed opens while slots move.
