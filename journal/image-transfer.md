# Moving an image between volumes

## Problem

A replica that is far behind needs a peer's store. The copy must be atomic to install, resume after either end dies,
never carry corruption, and leave the group's write latency alone.

## Design

- **Install is one identity save.** The store and the log lie in `data-N`, and the identity names `N`. Swapping two
  directories by renames would need a recovery rule for each step. Setting corrupt data aside is the same save.
- **Resume by comparing chunks.** The receiver sends the checksum of a chunk that it already has. Whole-file hashes in the
  manifest would cost the source another full read, and a session to resume would die with the source. Incremental
  backup uses the same request.
- **Both ends verify.** The source's check is how it learns of its own corruption; the receiver's is the guard.

## Measurements

`bench --scenario catch-up-empty --data-size 2GiB`, six processes on one disk of a 32-core VM that other work loaded
heavily and unevenly. These are single runs, so they show faults, not gains. `dd` with `O_DIRECT` wrote 262 MB/s just
after the last one.

| Version | Load average | Exec to voter | Prepare, copy, verify | Write p99 meanwhile |
| --- | --- | --- | --- | --- |
| One 1 MiB chunk at a time; the pause doubles at each slow sync | 30 | 22.6 s | not recorded | 13 ms |
| The same | 28 | 24.2 s | not recorded | 12 ms |
| The same | 62 | 72.6 s | 2.9, 59.3, 6.8 s | 82 ms |
| Eight chunks of 256 KiB in flight; pacing relative to the earlier share of slow syncs | 45 | 24.8 s | 0.8, 16.0, 6.3 s | 44 ms |

## What was wrong

- **The first pacer reacted to any slow sync.** In the third run the copy ran at 37 MB/s, the rate of the longest pause,
  and p99 was 82 ms all the same: other work was the cause. The pacer now reacts only to an increase.
- **The leader served that image.** A new process gets the offer before it is connected to the follower that it names,
  failed at once, and fell back to the leader. The fetch now retries its connection for about a second.
- **Resuming did not work.** The core discards after every failed fetch, and that deleted the staged files. They now stay
  until the replica compacts its own log, which shows that it has gone on without them.

## Later changes

Verifying at both ends did not scale to 20 GB. [Catch-up](catch-up.md) describes what replaced it.
