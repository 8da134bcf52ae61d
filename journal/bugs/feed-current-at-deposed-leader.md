# A deposed leader reported the feed as current

- **Found by** an independent test of the clients and the feed.
- **Symptom:** the leader was cut off from its peers, and its successor acknowledged a write. `hasReached` for a later time became true without that write.
- **Cause:** a read of a stream skipped the read barrier, because a deposed leader's entries are committed too. But the state `current` came from its outdated commit index.
- **Fix:** every `RJ.CHANGES` passes the barrier first.
- **Cost:** one confirmation round for each call, shared with other reads; not measured. A leader without a quorum no longer delivers the entries that it has.
- **Tests:** `FeedMemoryTest.deposedLeaderDoesNotReportThatACursorIsCurrent`, and `DeposedLeaderFeedTest`, which checks `RJ.CHANGES` and `hasReached` on real processes.
- **The reproduction** repeats a redirected write on one connection. A pipeline with pauses sends the same bytes, so that connection is now [closed](pipeline-hole.md). It passes once its writers declare `independent-writes`.
  Its second reader, an independent test of the disk fixes, found that copy as strict, and saw it fail on ad7e6fde.
