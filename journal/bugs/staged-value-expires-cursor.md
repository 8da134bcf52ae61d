# A feed cursor within the retention expired at a large value

**Found by** an independent test of the core, in 3 of 3 runs.

**Symptom.** Before an `MSET` of two 7.9 MB values, a cursor expired at a lag of 17 to 18 MB, although `records.log_retention` was 33.6 MB.

**Cause.** A cursor passes the staged chunks, and `BatchBuilder` reads them again at the request's entry. Compaction did not retain them for that.
By reading, the archiver and slot moves are not affected: they copy entries or rows without assembling values.

**Fix.** The store records the log range of each staging that it applies (`StagingSpans`). If the retained log would start within one, it starts at its beginning.
The limits for a pinned log and a full disk still apply. In the same test the cursor now expires at 33.7 and 34.2 MB.
A fixed margin was rejected, because a range includes all that other clients write during the staging.

**Cost.** Up to one such range of additional log, and one more pass over the keys of each applied batch, which was not measured.

**Still open.** The ranges are only in memory. Once every member has restarted, earlier stagings count towards a cursor's lag again. Saving them needs a format change, and a scan would read the whole log after each start.
By reading, so does the preceding staging for a cursor that `NOW` creates between two consecutive ones.

**Tests.** `StagingRetentionTest`, in which `aStagingIsRetainedAfterARestart` is expected to fail.
