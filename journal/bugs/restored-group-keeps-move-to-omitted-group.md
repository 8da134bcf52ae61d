# The only group of a restored cluster kept a move to a group that its backup omitted

**Found by** an independent test of the backup tools.

**How it showed.** The second group was down during the first move into it, and `backup` omitted it. The restored group kept exporting, so `FLUSHALL` got `NOTAPPLIED` and `rebalance` failed.

**Cause.** A restored group cancelled its moves only in a cluster of several groups. That was enough until a backup could omit a group without slots.

**Fix.** It also does so if its ownership has ever changed.

**Cost.** The epoch of such a group rises, as in any larger cluster. A group whose ownership has never changed is restored as before.

**Test.** `ReturnedGroupTest.onlyRestoredGroupCancelsItsMoveToAGroupThatItsBackupLacks`.
