# After an interrupted `force-recover`, `status` blamed the intact volumes

**Found by** an independent test of the fix for [abandoned forced recoveries](abandoned-force-recover-wipes-live-group.md).

**How it showed.** With one abandoned and four intact volumes, `status` named one intact member as holding "another history". An operator who emptied each named member emptied all four.

**Cause.** It showed the obstacle of the member with the highest epoch, which was the abandoned one, and an obstacle names only the first peer that differs.

**Fix.** It lists every history with its epoch, last index and holders, and says that a higher epoch may never have served.

**Cost.** None.

**Test.** `statusListsEveryHistoryWithItsHolders` in `admin`'s `ForcedRecoveryTest`.
