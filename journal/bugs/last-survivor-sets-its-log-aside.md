# The last survivor set its intact log aside

**Found by** an independent test of the [verification of a forced recovery's source](force-recover-from-corrupt-source.md).

**How it showed.** A group lost a majority of its volumes, and the best survivor had one flipped bit. Release ad7e6fde recovered every key in the first and third case.

1. The bit was in a blob file, and the log began at index 1. Two seconds after the start the survivor set store and log aside, in 3 of 3 runs, and `force-recover` found no log.
2. The bit was in a segment that the store had flushed. The background check did the same.
3. A second survivor was 300 writes behind. `force-recover` took its log and exited with 0, without a word about the later one.

**Cause.** Corruption had one treatment, which assumes that a leader replaces the data. In the first case the reader was the store's sample of its garbage, which runs without any client.
A member that had set its data aside looked like one on an empty volume.

**Fix.**

1. Without a serving leader, a member whose log is intact from index 1 sets only its store aside. The volume then equals one whose process ended before the first flush, so it still matches its membership.
   The store is renamed, and the next open creates the empty one, so a crash in between is harmless. Silencing the sample was rejected: a compaction or an export would find the same bit.
2. The background check is postponed while there is no leader, and a pass that loses the leader only logs what it finds. Its flush would also have let the log be compacted.
3. Before corrupt data is set aside, the file `corrupt-log` records its history and last position, and the status reports them. `force-recover` refuses a shorter log until `--lost-member` names that member, and then reports it.
   Remembering the position in the command was rejected: a second run, or corruption found before the first, would pass silently.

**Cost.** A leaderless member reads its log once more after corruption. Corruption found at a start records no position, so it needs `--lost-member` even if that log was not later. A full disk can prevent the record.

**Tests.** `LastSurvivorTest` and `CorruptRecoverySourceTest`.

**Still open.** A store that cannot be opened is set aside with its log, even a whole one (`LastSurvivorTest.keepsItsLogWhenTheStoreCannotBeOpened`). At that point no member knows of a leader.
An attempt rebuilt the store in `OpenData.open` whenever the log was intact from index 1. It recovered every record in that test, but failed `VolumeTest.aCorruptStoreIsSetAside` and `DamagedStoreTest.missingOrTruncatedBlobFileIsFoundAtOpen`:
it also changes healthy groups, where a volume that fails at its start must match no membership (P5). A copy whose files are from different moments can look the same, and its log may lack acknowledged entries.
It was not kept. The next attempt is to let `force-recover` copy a whole log from `set-aside-N`, as it copies a donor's.
