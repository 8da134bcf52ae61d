# A snapshot replaced committed entries that the store had not applied yet

**Found by** a review of the fix for [snapshot-replaces-committed-entries](snapshot-replaces-committed-entries.md), and reproduced in the simulator.

**How it showed.** A member with a slow store was cut off and declared lost, and the others recovered on rolled-back volumes. When it was connected again, it did not refuse its volume, which had the last copy of the lost writes.

**Cause.** An image was compared with the store, and only entries after the commit index are set aside. Those between the applied index and the commit index had neither protection. A restart closes that gap, since it resets the commit index.

**Fix.** The image is compared with the state that the store will have after the committed entries of its log. Waiting for the store was rejected: one that waits for space needs the snapshot to go on.

**Cost.** Each staged image reads the member's unapplied entries once.

**Test.** `DivergedVolumeTest.snapshotDoesNotReplaceCommittedEntriesThatAwaitTheStore`.
