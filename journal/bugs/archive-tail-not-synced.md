# The archiver did not sync its last entries when a group failed

Found by an independent test of the backup tools, on real processes.

**Symptom.** `strace` showed megabytes of a segment unsynced 4 s after a busy group was killed.

**Cause.** Only a later append synced. A restarted archiver also continued after frames that its predecessor had not synced.

**Fix.** Every append is synced, and so is the last segment on resumption. Syncing when no reply arrives was rejected: a request to a hung leader blocks for 5 s.

**Cost.** A busy group syncs about once per MiB instead of twice a second; the effect on throughput was not measured.

**Test.** `ArchiveReplayTest.eachAppendAndEachResumptionSyncsTheSegment`.
