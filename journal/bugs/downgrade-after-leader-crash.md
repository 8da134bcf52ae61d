# 0.1.0 took the volume of a crashed leader for corrupt

**Found by** an independent test of upgrades.

**How it showed.** Before `finalize-upgrade`, a leader with a slow log was killed and started on 0.1.0, which set its data aside.

**Cause.** A leader applied committed entries before its own sync in every format. 0.1.0 cannot open a store that is ahead of its log.

**Fix.** A leader applies unsynced entries only once the identity of its volume has format 3, which 0.1.0 refuses anyway. The scenario `FLUSH_STORE_AHEAD_OF_LOG` now raises the format first.

**Cost.** Until an upgrade from 0.1.0 is finalized, requests wait for the leader's own sync.

**Test.** `SlowStoreTest.storeNeverPrecedesTheLogInAFormatOfTheFirstRelease`, and for the real storage `ThreadedReplicaStorageTest.aVolumeThatTheFirstReleaseOpensAppliesOnlySyncedEntries`.
`EarlierBuildTest.earlierBuildOpensTheVolumeOfALeaderThatCrashedWithAStalledLog` runs the whole case with the real 0.1.0.
The reproduction waits for the flush that the fix prevents. A copy that tolerates that timeout fails on ad7e6fde, and passes now. Its second reader, an independent test of the disk fixes, found it and the changed scenario as strict.

The test class that is named here was deleted with the [support for peers of 0.1.0](../older-peers.md).
