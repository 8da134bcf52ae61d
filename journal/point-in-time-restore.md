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
