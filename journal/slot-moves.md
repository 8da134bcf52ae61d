# Moving slots between groups

## Problem

The number of groups was fixed, so a hot or full group had no remedy. A move has to keep every guarantee while either group
changes its leader, and must pause its slots for at most 50 ms. Ownership by gossip cannot give that, so each step is an entry
in one of the two logs. The choices below were made by argument unless they have numbers.

## The copy

| Option | Result |
| --- | --- |
| One snapshot, then the log after it | A new source leader has no such snapshot, so a rolling restart would keep restarting a long copy. The log would have to last for the whole copy. |
| Changed keys in the leader's memory | Lost at a leader change too. |
| Ingest SST files | Fastest, but it bypasses the log, so each follower needs a transfer and recovery of its own. |
| **A short snapshot for each batch, and the log for the rows behind the scan** | The state is one log position and one row key, in the target's rows. Replaying a row change is idempotent, so a row may be newer than the position. |

New rows need no lookup at the target, but must be atomic with the position: a row that was written ahead of it, and then deleted
at the source, would survive. Token results cost a lookup each, and each move renews their window.

## Departures from the first design

| First design | Now | Why |
| --- | --- | --- |
| The target deletes the keys that had expired at the freeze | The source freezes only in an entry without expired keys | The work is outside the pause, and the change feed sees an ordinary expiry. |
| The source keeps an abort until the target has seen it | It forgets the move, and a target that hears nothing asks | A dead target would have blocked moving those slots elsewhere. |
| `FLUSHALL` spares imported rows | It is refused during a move | The overlay and the row cache know only deletions of whole families. And flushing the target, then the source, would miss keys that move in between. |
| `Ready` names a log position | It names the freeze's number | An entry does not know its own position. |
| A recovered source cancels all unacquired moves | A release that survived completes | Cancelling would have orphaned the slots. |

The key count covers only owned slots. The target counts what it imports, and the source subtracts that number, so a release needs no scan.

## Recovery

A rolled-back group may have no trace of a move, so it cannot know whom to ask, and must ask every group. That costs availability even in a
cluster that has never moved a slot. One round is not enough: it can ask a target before a move and the source after it.
Slots that the group gives up become a released move, not a drop, because its rows may be the only ones left.

## Pacing

Two groups of three on one 32-core VM with one disk, at a load average near 40 from other work, so these figures decide nothing.
Each run moved about 300 MiB of 1 KiB values three times. A connection per group, with one write at a time, measured the p99.

| Window rule | Load | MiB/s | Write p99 before, during (ms) | Freeze to acquire (ms) |
| --- | --- | --- | --- | --- |
| Grow below twice the shortest round | 3,000 writes/s, a token for each key | about 15, 40, 22 | 7.7, 6.7 to 10.9 | 11, 6 (two recorded) |
| **Grow below 1.5 times the median single round** | The same | 39, 31, 34 | 7.4 to 10.7, 10.8 to 13.3 | 20, 14, 9 |
| The same | 300 writes/s, no tokens | 61, 63, 123 | 6.0, 8.8 to 12.9 | 22, 8, 6 |

The shortest round is a lucky one on a noisy disk, so the first rule probably kept the window at one batch. For comparison, 2,048 concurrent
client writes reached 63 MiB/s in one group of that cluster. Nothing here was measured on separate machines or at peak load.

## Failures

- One move in three paused for 110 ms. The router read the executor's ownership between two changes of the acquiring task, found neither an import
  nor an owner, and sent the client back; the retry then met the pipeline rule. The router now sees only the state after a task.
- A group without replicated settings reported all slots as its own. A recovered group would have given up everything to it.
- A target that lost its copy after the release got it again, but was never told to acquire.
- Five of twelve manual mutations survived the random test, and each now has a test.
- Only the target's leader checked its space, so a copy could fill a majority of the volumes. It now asks its followers. A check in the command was not enough, since a move outlives it.
- Thirty-two exports and imports, and any number of drops, could take about as much as a small heap. The commands run one move per group, so the limit became four, which is simpler than
  reserving batches from the clients' budget.
- `claim-slots --lost-group` with the number of a running group gave a slot two owners. It is now refused. And a group that really was lost could not be removed, which blocked every later `rebalance`.
- `status` called a group healthy while it held every request for a confirmation.
