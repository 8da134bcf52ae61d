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

## Measurements

One group of five, the generator and the consumer on one idle 32-core AMD EPYC VM, at b183a38. Three short runs each, alternating.
The lag starts at a transaction's execution, so it includes the commit.

```sh
benchmarks/change-feed.sh 0 6 --concurrency 512 --read-share 0 --keys-per-group 20000   # and with 1 consumer
benchmarks/change-feed.sh 1 12 --scenario rolling-restart-hot
```

| Run | Writes/s | CPU per write, µs | Lag p50, ms | Lag p99, ms |
| --- | --- | --- | --- | --- |
| Top throughput, no consumer | 55,427, 48,704, 54,430 | 191, 205, 182 | | |
| Top throughput, one consumer | 45,032, 54,353, 54,022 | 211, 193, 186 | 23, 15, 13 | 169, 30, 26 |
| Roll at 5,000 writes/s and 20,000 reads/s, three leader changes in 16 s | | | 7, 7, 7 | 50, 52, 34 |

The medians of the throughput differ by 1%, well within the spread. In the first pair of runs with a consumer, the VM's CPUs waited 16 s for the host's.
The roll's lag is at its target of 50 ms, and one run misses it; the write p99 was 20, 14 and 11 ms. The likely cause: feed requests are
not mirrored, so each new leader decodes with cold code. On an overloaded machine, a consumer at top throughput fell up to 1.4 s behind.

The AOT training therefore has a consumer now. In a scaled-down roll (an 8-core VM, 1,000 writes/s and 4,000 reads/s, four leader changes in 23 s), alternating
runs had a lag p99 of 39, 28 and 35 ms without it, and 23, 24 and 22 ms with it. The hot roll was not repeated.

At top write throughput, 3 of 2,341 samples of the servers' Java code were in the unused feed. It is two checks of an empty queue in each pass of the core, and a few null checks for each request.
