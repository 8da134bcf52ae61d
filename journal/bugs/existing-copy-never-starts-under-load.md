# The copy of existing records stalls while writers are faster than the consumer

**Found by** an independent test of the [fix of `--until-current`](changes-until-current-never-exits-under-load.md).

**How it showed.** With a consumer of 2 MB/s and a writer of up to 5 MB/s, `changes --existing --until-current` copied 395 of 8,000 records and then printed only changes. With the default retention it ends with `CURSOREXPIRED`. No output was wrong.

**Cause.** A page must be consistent with the cursor, so `FeedRead` reads one only when the cursor is at the commit index.

**Failed attempt.** The commit "Try copying a feed's existing records from a held snapshot" has a prototype. When a copying consumer falls behind, the leader holds a snapshot. Once the cursor reaches it, all remaining
pages come from it, before any later change. That passes the test below, but not on real processes with the default retention. Each figure is from one run on a saturated VM, with records of 1 kB and a consumer of 2 MB/s:

| Records | Writer | Present design | Held snapshot |
| --- | --- | --- | --- |
| 8,000 | 5 MB/s | `CURSOREXPIRED` after 395 records | `CURSOREXPIRED` after 3,563 |
| 64,000 | 5 MB/s | `CURSOREXPIRED` after 796 | `CURSOREXPIRED` after 19,075 |
| 64,000 | 5 MB/s for 5 s, then 0.5 | Complete in 71 s | Complete in 62 s |
| 64,000 | 5 MB/s for 10 s, then 1 | Complete in 146 s | Complete in 86 s |

The feed omits no change, so a consumer that is slower than the writers falls behind by more than it copies, and a member keeps at most as much log as its store is large, or 32 MiB.
The prototype was reverted, although it was faster after a burst. It fixed neither failing case, and by reading it adds one: the cursor stands still for the whole copy, so a store of over 1 GiB could outlast the retention after any burst.

Two designs were rejected by reading. A page from a later snapshot cannot be delivered, because the patches up to it would be applied twice.
Skipping the records that have changed since the cursor fails for a large hash that is patched all the time: the log cannot give its earlier value.

**Open.** Use a faster consumer, or copy under a lighter load.

**Test.** `FeedCopyTest.copyFinishesWhileWritersAreFasterThanTheConsumer`, expected to fail.
