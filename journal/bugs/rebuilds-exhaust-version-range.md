# Versions exceed 2^53 after 64 rebuilds

**Found by** an independent test of repeated recoveries.

**How it shows.** Each `force-recover --from-backup` raised the versions by about 2^47. JavaScript and Lua round those above 2^53.

**Cause.** A rebuild takes one epoch for its base log and one for its history, and each epoch has 2^46 versions.

**Fix.** From epoch 64 on, a range has 2^43 versions, so 576 epochs, or over 280 rebuilds, stay below 2^53. Earlier epochs keep their ranges.
A base log without an epoch of its own would only have doubled the number, and would have changed which volumes a rebuilt history succeeds.

**Cost.** Half of such a range lasts 250 days at 200,000 writes a second. A group that passes its range is harmless, unless it is then rebuilt without a backup that shows it.
So is a group that an earlier release took beyond epoch 64.

**Tests.** `RepeatedRebuildTest.versionsStayExactAsDoublesAfterSeventyRebuilds` and `VersionEpochsTest`.
