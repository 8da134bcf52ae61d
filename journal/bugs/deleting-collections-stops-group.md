# Deleting many collections stops a healthy group

**Found by** an independent test with gigabytes of data.

**How it showed.** A retention job deleted half of a group's large values, and then 20,000 lists of 260 elements. Every replica stopped applying, for 14 to 75 s.

**Cause.** Each such list is a range deletion, and 256 of those flush the memtable. A compaction of the whole store had the only compaction thread, and was paced at 16 MiB/s because the pacer counts only written bytes. At 60 files in level 0, RocksDB stopped writes.

**Fix.** `WriteRateTuner` reads the number of files in level 0 every 100 ms of writes. From 10 files until there are fewer than 4, it suspends pacing and allows three compactions, so that level 0 is merged beside the long one. This covers every cause of many small flushes.

**Cost.** During such a backlog, the log's syncs compete with unpaced compactions. Two further threads remain afterwards, as after a hot phase.

**Test.** `Level0BacklogTest` checks the reaction; only a run with real data shows the outage. In one such run with 700 MiB, on the JVM, the longest gap was 0.1 s.
