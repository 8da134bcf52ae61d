# `import` missed the forced recovery of a group to which its slots had moved

**Found by** an independent test of the backup tools.

**How it showed.** It exited with 0, and about 2,830 of 3,000 records existed.

**Cause.** It compared only the histories of groups that owned an imported slot both before and after.

**Fix.** The ballot after a recovery gives the group's slots a new epoch, which the tool now compares too. A further move replaces that epoch, so `RecoveryMonitor` also asks every second; during the outage its call waits for the ballot. Asking every group was rejected: the client reaches only those with slots.

No observation sees a move, recovery and second move that all happen between two runs. The resumed run's check of the finished keys remains for that.

**Cost.** Two reads a second for each group that is written.

**Test.** `ImportRecoveryTest`.
