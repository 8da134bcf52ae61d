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

**Cost.** A leaderless member reads its log once more after corruption. Corruption found at a start records a position only for a whole log, so it otherwise needs `--lost-member` even if that log was not later. A full disk can prevent the record.

**Tests.** `LastSurvivorTest` and `CorruptRecoverySourceTest`.

## A store that cannot be opened

It was set aside with its log, even a whole one, and `force-recover` then found no log. At that point no member knows of a leader.

**Failed attempt.** `OpenData.open` rebuilt the store whenever the log was intact from index 1. That also changed healthy groups, where a volume that fails at its start must match no membership (P5):
a copy whose files are from different moments can look the same, and its log may lack acknowledged entries.

**Fix.** The start sets the data aside as before, and `corrupt-log` records that the log starts at index 1. If that log is the only or a later one, `force-recover` sends `restore-log` to the member, which must be empty or [behind that log](interrupted-rebuild-blocks-restore.md).
It copies the log beside an empty store, and switches to it with the history but without the generations, as if it had copied a donor's log. `set-aside-N` stays. If the log is missing or corrupt, the member withdraws it, and step 3 applies.

**Cost.** One administrator action, and free space for the copy.

**Tests.** `LastSurvivorTest.keepsItsLogWhenTheStoreCannotBeOpened`, `CorruptRecoverySourceTest.restoresTheLaterLogOfAStoreThatCannotBeOpened` and `RecoverySourceTest`.
