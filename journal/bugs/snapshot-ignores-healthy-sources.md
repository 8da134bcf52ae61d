# A receiver asked only one follower and the leader for a snapshot

**Found by** an independent test of disk faults, in 2 of 2 runs.

**Symptom.** Reads hung on the first source and on the leader. After 60 s a member on an empty volume was still a learner, although two followers were healthy.

**Cause.** The leader always offered the same follower, so that a transfer can resume, and no message tells it of a failed fetch.

**Fix.** It does so only for 20 election timeouts after its first offer to a process. Later offers name the eligible followers in round-robin order.
A receiver ignores offers during a fetch, and a restarted one is offered the first source again. The messages are unchanged. In the same test the snapshot is installed after 10.6 s.

**Cost.** A receiver that starts its fetch after that period may get another source, and then cannot resume.

**Tests.** `SlowStoreTest.aReceiverThatInstallsNoSnapshotIsOfferedEverySource`, and as a guard `aRestartedReceiverIsOfferedItsFirstSource`.
