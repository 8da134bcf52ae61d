# Versions exceed 2^53 after 64 rebuilds

**Found by** an independent test of repeated recoveries.

**How it shows.** Each `force-recover --from-backup` raised the versions by about 2^47. JavaScript and Lua round those above 2^53.

**Cause.** A rebuild takes one epoch for its base log and one for its history, and each epoch has 2^46 versions.

**Open.** No fix has been tried yet. A base log never serves, so it could do without an epoch of its own.

**Test.** `RepeatedRebuildTest.versionsStayExactAsDoublesAfterSeventyRebuilds` is expected to fail.
