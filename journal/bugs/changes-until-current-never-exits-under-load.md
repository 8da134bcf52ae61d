# `changes --until-current` never exited while writers were faster than its consumer

- **Found by** an independent test of the record commands.
- **Symptom:** the command kept running long after it had printed everything that had committed at its start.
- **Cause:** `hasReached` advanced only when a batch ended at the present commit index.
- **Fix:** a batch reports the index of its cursor and the commit index. The time of a request counts as reached once the cursor passes the commit index of its reply (`StreamProgress`).
- **What remains:** with `--existing`, the consumer [must still catch up](existing-copy-never-starts-under-load.md).
- **Cost:** the capability `feed-progress`, since other consumers expect a reply of five elements. With an earlier server or client, nothing changes.
- **Test:** `ChangeFeedRoutingTest.feedReachesATimeAlthoughItNeverCatchesUpWithTheWriters`.
