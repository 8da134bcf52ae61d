# 0.1.0 took the volume of a crashed leader for corrupt

**Found by** an independent test of upgrades.

**How it showed.** Before `finalize-upgrade`, a leader with a slow log was killed and started on 0.1.0, which set its data aside.

**Cause.** A leader applied committed entries before its own sync in every format. 0.1.0 cannot open a store that is ahead of its log.

**Open.** No fix has been tried yet.

**Test.** `SlowStoreTest.storeNeverPrecedesTheLogInAFormatOfTheFirstRelease`, expected to fail.
