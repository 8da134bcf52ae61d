# A leader change makes a member copy its snapshot again

**Found by** an independent test of large stores.

**How it shows.** During a copy, the group wrote more than its ordinary log retention, and a member other than the source became leader. The new leader could not continue the snapshot, so the member started from zero.

**Cause.** Only the leader and the source retain the log for the receiver. The other followers compact theirs.

**Fix.** Every follower retains the log for a peer whose reported position precedes its own log, until that peer has caught up (`FollowerRetention`). No message changes.
The first version retained the log for every peer's last report, which is up to 0.9 s old, and so delayed all compactions.

**Cost.** During a copy, every member keeps the log that only the leader and the source kept, within the same bounds.

**Test.** `LeaderChangeDuringCopyTest.memberCopiesOneSnapshotDespiteALeaderChange`.
