# Before `finalize-upgrade`, one member's `token_window` made `RJ.ONCE` run twice

**Found by** an independent test of upgrades; the manual admitted the gap.

**How it showed.** A member with a window of 10 s led for 25 s. A retry after 30 s, at a leader with 10 minutes, ran its `INCR` again.

**Cause.** Without replicated settings, the leader's own file decided when a generation of tokens was deleted.

**Fix.** Such a leader cannot know what the others promised, because 0.1.0 does not tell. It ends a generation only after its own window, at least 10 minutes, and 128 MiB of tokens. Replicated
settings restore the plain window.

The larger of the file's value and the default alone would have left the same bug for a cluster with a window of an hour.

**What remains.** With a window above 10 minutes, a member whose file has a shorter one forgets tokens early if the group stores over 128 MiB of them within the longer window.

**Cost.** Until the group has replicated settings, up to 256 MiB of old tokens stay in its stores.

**Tests.** `OnceTest.keepsATokenBeyondItsOwnWindowWithoutReplicatedSettings` and `forgetsTokensPastTheirWindowOnlyFromTheMinimumSizeOn`.
