# A leader change makes a member copy its snapshot again

**Found by** an independent test of large stores.

**How it shows.** During a copy, the group wrote more than its ordinary log retention, and a member other than the source became leader. The new leader could not continue the snapshot, so the member started from zero.

**Cause.** Only the leader and the source retain the log for the receiver. The other followers compact theirs.

**Open.** No fix has been tried yet. The leader could send its retained index to the followers.

**Test.** `LeaderChangeDuringCopyTest.memberCopiesOneSnapshotDespiteALeaderChange` is expected to fail.
