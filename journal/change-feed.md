# The change feed

Users had no way to feed a search index. The feed must have no gap across leader changes, snapshots and slot moves, cost nothing
unused, and never let a consumer slow the writes. The options below were weighed on paper; only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Source | Rows in the store that record each change: every write pays, with or without a consumer. | The log, decoded on two workers. While someone reads, the core keeps 4 MiB of entries cached. |
| Consumer state | Registered consumers that pin the log: a dead one fills the disk. | All state is in the cursor. Retention is in bytes. |
| A leader rebuilt from a snapshot has no old log | Send the retained log with each image, which slows every catch-up. Or let clients try followers, which stock clients cannot. | The leader reads its peers' logs, 256 KiB at a time. |
| A large value spans entries | Hold the cursor at the start of staging: every poll rereads the chunks, which is quadratic. | The cursor also names the last start of staging, and the decoder rewinds only when it misses a chunk. |
| Existing data | `SCAN`, then replay: a patch after `RENAME` may lack its base. A pinned snapshot: lost with its leader, and the copy must end within the retention. | Each page is placed in the stream at its snapshot's index. A patch whose base is not copied yet is dropped, and the copy rewinds to its key. |
| Order across a move | One cursor per moved range: cursors multiply. | The client delays an acquire until it has passed the release of the same epoch. Both follow from the ownership row in the entry. |
| A group without slots | Keep a cursor for it: it expires during a large import, and the group may be removed. | The stream ends. A row records where the next begins, and a release leads there. |

## Checks

- 30,000 seeds passed, a third of them with a consumer. In the first 15,000, 295 read from a peer's log and 797 had a cursor refused.
- The first three mutants were too rare for CI. A forgotten staging start fell at seed 214, and a patch without its base at seed 205.
  A flush of no slots was not reported under the feed's invariant in 1,300 seeds, probably because the reply's parser threw on the empty set first.
  CI now omits deletions and repeats entries; `FeedCopyTest` covers renames across the copy's position.
- `ChangeFeedTest` fails on the order of versions if the client does not delay an acquire.
- Wrong guess: that a batch could share the limit of a read, an eighth of the heap. An `MSET` of 65,000 keys then stopped the feed of a 256 MiB heap for good.
  A batch now takes the budget's overdraft without that limit.
