# Record format 4

## Problem

Moving slots, a change feed and point-in-time restore each need something that the format of 0.1.0 lacks. Chunks and
token results had no slot, and value ids of two groups collide. An entry kept only the last change of each row, with
no transaction boundary, and an expiry looked like a `DEL`. Until the activation, a group must also write what 0.1.0
can apply and lead, so every changed row layout exists twice in the code.

## Which rows get a slot prefix

The first plan was a prefix for every family and a key count for each slot. A prototype on plain RocksDB (memtable
only, 128,000 writes of 1 KiB in batches of 64, all 16,384 slots) gave this CPU time in µs for each key. Four rounds
on a busy 32-core VM:

| State | By slot | As in 0.1.0 |
| --- | --- | --- |
| A write with a sequenced token | 5.8, 8.0, 6.5, 7.3 | 4.0, 3.9, 2.9, 3.3 |
| An insert, with its key count | 7.9, 7.3, 11.0, 8.8 | The same runs |
| Finding an expired key, one due in each slot | 4.4, 3.2, 5.2, 4.4 | 0.36, 0.14, 0.30, 0.26 |

This is the worst case: a group with 41 slots would share more rows. Still, every write would pay for a rare move.

| State | Decision | What a move pays |
| --- | --- | --- |
| Chunks | A slot prefix. References are unchanged, because their row has the slot. | Nothing |
| Token results | Each names its slot, and runs stay shared. A varint length makes a result one byte shorter than before. | One scan of all token rows |
| Expiry index, key count | Derived from the records as they are imported or dropped. | A drop reads each record |

Tokens keyed by slot would also have broken the documented `TOKENREUSED` for another key of the group. Two groups may
have used one token for different keys, so a token can have several results after an import. Ids need to be unique
only within a slot, and the target raises its version counter above the source's.

## Logical changes

| Option | Result |
| --- | --- |
| Log the commands or a second copy of the changes | Rejected by argument: twice the bytes. |
| A marker after every request | Rejected by argument: 2 bytes for each write. |
| **Annotate only the exceptions** | 0 bytes for `SET` or `HSET`, 4 for a transaction, 4 to 11 for a deletion. |

Annotations are RocksDB's log-data records, so the follower's code is unchanged. A change that a later transaction
replaces is wrapped in one too. That is the real cost: repeated writes of a hot key within one entry now take as many
log bytes as writes of distinct keys, though still one memtable insert.

Staged chunks are in earlier entries than their request. The decoder keeps them, rather than the log repeating them.

## Migration

Only chunks move. Copying a whole value and switching its reference would need a rule for a `SETRANGE` in between.
Instead each chunk is under one of two keys, and a read tries both, so a step has no state but the scan position.
A rename can put a reference behind the scan; repeating the scan was simpler than a hook in each command.

Results of 0.1.0 do not mark pairs, and must be honored. `LegacyFormat` infers them from the reply's shape, so the
commands no longer know about `HRANDFIELD`.

On real processes, a group of 0.1.0 with 126 MB of chunks was rolled forward, restarted on 0.1.0, upgraded again and
finalized. During the migration its leader was killed four times and all processes twice, between range writes and renames.
All values and 242 token replies stayed right, every `verify` passed, and the 952 chunks ended up tagged.

## Cost of exactly-once writes

`RecordBenchmark once-sequenced`, alternating at a load average of 25 to 43, gave 130, 148 and 135 thousand a second
before, and 106, 118 and 130 after; plain `SET` varied from 110 to 156. That decides nothing, but it looked like a loss,
so the executor was timed alone, without a store. Median CPU time of a write in ns, alternating:

| Build | After | Before |
| --- | --- | --- |
| First version | 1332, 1330, 1337, 1411, 1295 | 1293, 1137, 1340, 1191, 1253 |
| Each change's size computed once | 1361, 1118, 1354, 1167, 991 | 1102, 1279, 991, 1226, 1183 |

The first version cost about 0.1 µs of a write's 7. What remains is below the noise. A quiet machine has not confirmed it.

## Tests

Thirteen manual mutations were tried, and two survived. No test had an expiry inside a fork, and the tombstone test
passed through the compaction of an empty store. Both failed once the tests were extended.
