# A backup after `force-recover` had a slot in two groups

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A backup copied a recovered group before its confirmation, and later the group that had acquired its slots. It exited with 0, its export had a key twice, and `restore-records` wrote the older value.

**Cause.** The fix for [an unconfirmed group's older rows](backup-of-unconfirmed-group-has-older-rows.md) omitted such a copy from `SlotCoverage`, and so from its check for duplicates too. A restore still takes it for an owner.

**Fix.** The copy does not cover its slots, but counts as a duplicate. The backup copies the groups again, and `--time` refuses such a state.

**Cost.** None.

**Test.** `MovedSlotsRestoreTest.anUnconfirmedCopyCountsAsASecondOwner`.
