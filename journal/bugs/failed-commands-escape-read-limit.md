# Failed commands escaped the read limit

**Found by** an independent test of the fix for [the read limits](multi-get-in-transaction-hits-read-limit.md), which introduced it.

**How it showed.** Two transactions of 2,000 failing `INCR`s of an 8 MiB value ran for 35 to 55 s, and other long writes were refused meanwhile.

**Cause.** The count of read bytes was reset after every failed command, also if that had loaded its value.

**Fix.** Only a read that the limit refuses is not counted.

**Cost.** What a failed command has read counts against the later ones again.

**Test.** `TransactionLimitsTest.valuesThatFailedCommandsHaveLoadedCountAsRead`.
