# Other clients' writes hid a rollback from watermarks and feed cursors

- **Found by** an independent test of the clients and the feed.
- **Symptom:** all volumes of a group were restored from earlier copies, and another client wrote 100 keys. The first client's `GET` of its own acknowledged write then returned nothing instead of `ROLLEDBACK`, and its feed resumed with a gap.
- **Cause:** a watermark had only the history id and an index, and a cursor a term as well. The restored group keeps its history id, and reuses indexes and terms.
- **Fix:** in group format 5 the metadata row of each data entry has a mark: an id of the serving session and a running number. One more row lists the last mark of each earlier session (`Timeline`).
  Watermarks and cursors carry a mark, and the leader looks it up. The mark is appended to the history id, which earlier Java clients pass back unchanged, so they get the check too.
  Marks by log index were rejected: the entries of a recovery lie between two sessions, so a loss of a few entries would have passed. Random terms were rejected because each term skips 2^24 versions.
  A test of this fix broke it with a cursor that had passed only a membership entry, whose index the restored group gave to a write. A batch now also checks that the numbers have no gap, up to the store's last mark.
  It also found that a former leader answered a refresh with the new index and the connection's old mark. A process now keeps the timeline of its last session.
  The first cursor after a handoff had no mark, and missed the loss of the acquisition. It now has the target's last mark. A mark from over 1,024 writing sessions ago used to pass, and is now refused.
- **Cost:** a client that was idle for over 1,024 such sessions gets `ROLLEDBACK` without a loss, and a cursor `CURSOREXPIRED`. Also group format 5, which needs `finalize-upgrade`, and cursor version 2, which is issued only in that format. Each entry has 24 more bytes, and a session's first entry up to 16 KiB more. Speed was not measured.
- **Limits:** a watermark or cursor from before format 5 gets only the earlier check. It has nothing else to compare, and refusing it would stop every running client and consumer at `finalize-upgrade`. An earlier Java client loses its mark until the next refresh if a member that has not led answers a refresh on a connection that had none.
- **Tests:** `TimelineTest`, whose `cursorWithoutAMarkIsRefusedAfterARollback` is expected to fail, `FeedRecoveryTest`, `FeedRollbackTest`, `WatermarkTest` and `JavaClientTest.watermarkAndCursorDetectARollbackAfterOtherClientsHaveWritten`.

**Outcome.** Every leader now writes marks: it raises an earlier format with its first entry (`TimelineTest.firstCursorOfAGroupInAnEarlierFormatDetectsARollback`). A cursor or watermark that an earlier release issued has no mark until its next use; the upgrade guide says so. See [the deletion](../older-peers.md).
