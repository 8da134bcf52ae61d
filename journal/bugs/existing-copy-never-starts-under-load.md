# The copy of existing records stalls while writers are faster than the consumer

**Found by** an independent test of the [fix of `--until-current`](changes-until-current-never-exits-under-load.md).

**How it showed.** With a consumer of 2 MB/s and a writer of up to 5 MB/s, `changes --existing --until-current` copied 395 of 8,000 records and then printed only changes. With the default retention it ends with `CURSOREXPIRED`. No output was wrong.

**Cause.** A page must be consistent with the cursor, so `FeedRead` reads one only when the cursor is at the commit index.

**Open.** No fix has been built. A page from a later snapshot cannot be delivered, because the patches up to it would be applied twice. Holding a snapshot for each cursor
would keep overwritten rows for as long as the consumer lags, and would not survive a leader change.
Skipping the records that have changed since the cursor fails for a large hash that is patched all the time: the log cannot give its earlier value.

With the default retention, no design helps a store of over 32 MiB. The feed omits no change, so a consumer that is slower than the writers falls behind by more than it copies, and a member keeps at most as much log as its store is large.
The cursor would expire before the copy ends. This is reasoned, not measured. Use a faster consumer, or copy under a lighter load.

**Test.** `FeedCopyTest.copyFinishesWhileWritersAreFasterThanTheConsumer`, expected to fail.
