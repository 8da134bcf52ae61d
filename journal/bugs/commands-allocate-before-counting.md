# `SUNION`, `XINFO` and readers of large stream entries ended the leader

**Found by** an independent test of the limits.

| Symptom: `OutOfMemoryError` after | Cause | Fix |
| --- | --- | --- |
| One `SUNION` of 60,000 small sets | Each reader decoded its packed set into 8 KB of objects, and 600 bytes were counted. | A reader uses the row in place. `openReader` also counts the reader itself. |
| `XINFO STREAM FULL` with a million consumers | The reply was counted once it existed. | `ArrayReplyBuilder` counts each element as it is added, also for `XINFO CONSUMERS`, `XINFO GROUPS` and `XPENDING`. |
| 200 concurrent `XREAD`s of entries of 6 MiB | The streamed part of a reply has no reservation, but loaded whole entries. | An entry of over 2 KiB is an aggregate that can be streamed itself, field by field and chunk by chunk. |

Counting the decoded size in the reader's constructor was rejected: a search or `XREAD` opens many readers in turn and drops each, and would have met the limit for nothing.

A streamed range also kept its packed record, of up to 2 KiB, without counting it, which a transaction can do 50,000 times.
The test below found two more. `ZUNION` kept a second, uncounted copy of each member that several sources have. `RJ.RANGE` threw an exception at a stream without entries.

**Cost.** Each opened collection counts 256 more bytes as read. The fields of a large entry are counted in a pass of their own before they are sent.
The leader's CPU time in µs for each pipelined request, native, in three alternating runs on four contended CPUs. The new build has all changes since 0.3.0.

| Request | 0.3.0 | New |
| --- | --- | --- |
| `HGET` of a packed hash | 3.9, 4.2, 4.8 | 4.0, 5.0, 5.2 |
| `HGET` of a large hash | 2.5, 3.1, 3.3 | 2.6, 2.8, 3.2 |
| `HSET` of a large hash | 6.7, 7.5, 7.5 | 6.9, 7.7, 8.0 |
| `MULTI` with two writes | 16.4, 17.6, 18.2 | 17.8, 19.2, 19.0 |
| `XRANGE` of five entries of 200 bytes | 20.4, 20.6, 24.2 | 23.4, 25.0, 26.8 |
| `XRANGE` of five entries of 10 KB, whose fields are now copied | 63, 69, 68 | 90, 107, 103 |

**Test.** `CommandMemoryTest` runs every command of the table, in 29 forms of arguments, on each type with many keys, many elements and large elements.
A read has free heap for only twice what it may reserve, and no streamed element may hold over 32 KiB.
