# Point-in-time restore, export and import

In 0.1.0, one lost order meant restoring five copies of every group, and only as of the last backup.

## What to archive

Only the second option was built; the first was dropped on paper.

| Option | For | Against |
| --- | --- | --- |
| The feed's logical changes | Needs only a `readonly` password, and follows slot moves by itself | Needs a second writer that sets versions offline. Loses tokens. A machine that restores one group must read the streams of every group that ever had its slots. |
| Each group's log entries, from the stream that the feed and slot moves use | A restore is a follower's `apply`, so versions, tokens and running moves are exact. A group needs only its own files. | The groups' end points must agree on who owns each slot. |

For that agreement, the archiver repeats each entry that changes ownership in a small file. If a slot has no single owner at the requested
time, the time moves *back*. Moving it forward to the end of the move could include the very delete that the user wants to undo.

An idle group logs nothing, so its archive could not tell "nothing happened" from "the archiver was down". Each reply therefore carries a
time taken before a leadership confirmation. Without the confirmation, a deposed leader would vouch for times at which its successor wrote.

A restarted archiver starts a new segment instead of truncating the last. A torn end and damage look alike, and truncating at damage would
destroy the frames behind it. The reader needs only consecutive indexes.

A gap, a new history and a new group have one remedy: another incremental backup. Archiving a new group from its first entry would
close the gap after `add-groups`, but the restore would need the layout's history too.

## Restoring on many machines

All members of a restored group must have the same history and membership. They derive those ids from the new cluster's random id.
The temporary store hard-links the backup's immutable files. Symbolic links would also work across file systems, but were not risked:
RocksDB's paced deletion can truncate a file that has one link.

## Export

`SCAN` is not one state, and a snapshot held on a server would not survive a restart. A backup is one state, and is already parallel,
resumable and read from followers, so `export` converts a temporary backup. The price is that backup's disk space, also for `--group`.

`import` and `restore-records` keep existing keys by default, because a restore that silently undoes later orders is a second accident.

## What a review found

- After a gap, the archiver took a backup and then continued from it. If a backup of all groups outlasts a hot group's log, that never ends
  (found by reading). It now continues at the log's end first, and an empty `.start` file records that a later backup is needed.
- `--group` with a group that was empty in the backup ignored a gap in its archive, and exported nothing without an error.
- The archiver kept its first TLS settings, and reported `current` while it lagged or while slots moved to a group that it did not know.
- `import` read a line of any length, an empty `--prefix` selected everything, and a signal left the temporary store in `/var/tmp`.
- Wrong guess: that a backup after `force-recover` has an old logged clock, and so is selected for a time before the loss. The test passes
  without the fix, probably because confirming the slots logs the clock. A backup's time is now also at least the start of its copy, as a precaution.

`RestoreHistoryTest` compares restores with the clients' recorded transactions, which have chunked values and expiring keys, while slots move and
leaders are killed. It takes the millisecond of each change of ownership and the one before. A replay that ends 100 ms early fails it.
With `-Drestore.thorough=true`, no restore was wrong, and clusters restored at the first ten restorable steps served and moved slots again:

| `-Drestore.skewSeconds` | Times | Refused, as a slot had no single owner |
| --- | --- | --- |
| 0 | 173 | 0 |
| 2 | 156 | 36 |
| -2 | 157 | 33 |

Tried by hand only: TLS, `remove-group`, a read-only backup directory, a full disk under `archive`, `export`, `restore` and `restore-records`, and a killed export.

## Speed

All on idle 8-core AMD EPYC VMs. The manual has the medians of three alternating runs; these are the same runs' ranges, in seconds, with the first
version's median in parentheses. That build also has an earlier server.

| Data | `import` | `export` | `backup` | `restore` |
| --- | --- | --- | --- | --- |
| Orders, 1 MiB | 0.8 to 1.0 (1.5) | 1.6 to 1.9 (2.7) | 1.0 to 1.2 (1.2) | 0.9 to 1.2 (1.2) |
| Orders, 1 GiB | 33 to 38 (65) | 12 to 14 (17) | 5.7 to 6.6 (13) | 8.3 to 8.8 (21) |
| Large values | 6.3 to 7.4 (24) | 4.1 to 4.3 (6.3) | 2.2 to 2.9 (3.5) | 2.6 to 4.1 (6.4) |
| Large hashes | 20 to 24 (46) | 6.3 to 7.0 (7.8) | 2.8 to 3.5 (4.2) | 3.1 to 4.5 (7.2) |

The changes were measured together: C2 for `backup` and `restore`, the serial collector and the AOT cache instead of ZGC for the others, parallel groups
in `restore`, and reading lines as bytes. Large hashes then took 34 s to import. Pipelining their batches gave only 32 s, because the leader ran each
batch of 1,300 fields as a long write; batches of 256 fields gave the rest.

The archiver's cost, with one group of three at top write throughput and everything on one VM:

| Method | Writes/s without | With |
| --- | --- | --- |
| `ARCHIVE=1 benchmarks/change-feed.sh`, first version | 35,343, 39,195, 34,796 | 34,160, 30,922, 35,572 |
| The same, with the archive in memory | 34,787, 33,462, 34,585, 33,409, 32,151 | 34,139, 32,068, 30,357, 25,255, 27,900 |
| Present version, on a VM whose speed drifted | 35,861, 23,214, 24,226, 31,942 | 22,278, 17,986, 23,491 |
| Present version, 12 pairs of 5 s within one run | Mean 37,646 | Mean 34,428; pairs from 7% more to 17% less |

The first version used 0.27 cores, and its threads in the leader 0.09, beside the servers' 5.1. From another VM it copied only about 20 MB/s, beside
a backup: each 512 KiB waited for a round trip and a confirmation. Replies now grow to 4 MiB, which gave 29 MB/s. That still fell behind, on a link
on which `backup` reached about 40 MB/s; requests are not pipelined. Polling a busy group sooner cut the local lag from 0.6 s to 0.2 s, with no
measurable change of the cost.

## A restored group that runs alone

The audit starts only one group of a restored cluster, and that group never served: like a recovered one, it waited for all others to confirm its slots.
In 0.1.0 it served, and on a large site one late group would have held up all 400. No other test saw this, because each starts every group.

A restore has already checked that every slot has one owner, so a restored group without an unfinished move now skips the confirmation.
It recognizes its history by the id, which is the complement of its parent's. A flag would have changed the identity format and the peer protocol.
The first version skipped the rise of the epochs too. Review showed that a group copied after two further moves would then outrank the owner in gossip.
