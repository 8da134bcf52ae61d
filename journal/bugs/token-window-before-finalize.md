# Before `finalize-upgrade`, one member's `token_window` made `RJ.ONCE` run twice

**Found by** an independent test of upgrades; the manual admitted the gap.

**How it showed.** A member with a window of 10 s led for 25 s. A retry after 30 s, at a leader with 10 minutes, ran its `INCR` again.

**Cause.** Without replicated settings, the leader's own file decided when a generation of tokens was deleted.

**Fix.** Such a leader cannot know what the others promised, because 0.1.0 does not tell. It ends a generation only after its own window, at least 10 minutes, and 128 MiB of tokens. Replicated
settings restore the plain window.

The larger of the file's value and the default alone would have left the same bug for a cluster with a window of an hour.

A leader with a window above 10 minutes also logs it in a metadata row, which earlier builds ignore. Later leaders use the longest logged window.

Nothing records the window of a leader of an earlier build, and it has no upper bound. Forgetting no token before `finalize-upgrade` was rejected, because it would fill the disks. Instead only the generations to which
such a leader may have added are kept until then. This build records the table's size in a row that earlier builds ignore, so a session sees at its start whether one of them has stored tokens.

**Cost.** Until the group has replicated settings, up to 256 MiB of old tokens stay in its stores, and two generations for each time that an earlier build has led. A token that is not sequenced needs a lookup in each,
and each entry with a token has one more small row.

**Tests.** `OnceTest.keepsATokenBeyondItsOwnWindowWithoutReplicatedSettings` and `forgetsTokensPastTheirWindowOnlyFromTheMinimumSizeOn`; `TokenTableTest.keepsATokenForTheLongerWindowOfAnEarlierLeader`, and
`keepsATokenForTheLongerWindowOfAnEarlierBuild`.
