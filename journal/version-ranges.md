# Versions across histories

## Problem

Back up, update a key, restore, update it again: in 0.1.0 both updates had the same version, so a stale `IF VERSION`
passed. `restore` kept the backup's epoch, and an epoch's versions started at `epoch << 46`. The same held for any two
histories of one epoch: two restores of a backup, a restore and a later `force-recover` of the original, and two
forced recoveries from one ancestor that no watermark linked. The documentation excused only the last.

## Why the tests missed it

- The simulator's state machine is a hash chain. It has no records, no versions and no `restore`, so the number of seeds
  was irrelevant.
- The audit restored a backup and forced a recovery, but only read afterwards. `version_order` never saw a write of a
  second history.
- The unit test of `restore` asserted the defect: that the epoch was kept. It was written for an earlier fix, in which
  `restore` had reset the epoch to 0, and checked the mechanism instead of the promise.

The audit now writes to two restores of its backup and after the forced recovery (`versions_across_histories`), and
`BackupRestoreTest` restores in several orders beside the live original. On 0.1.0 the audit's check reports 102 violations.

## Options

Such histories cannot communicate: the backup may be a read-only copy, and the original unreachable. JavaScript clients
read integers as doubles, which leaves 53 bits. The options were compared by calculation, not by measurement.

| Option | Fails when |
| --- | --- |
| The next epoch | A backup is restored twice, or the original is forced later |
| A counter in the backup's directory | The backup is copied or read-only; does nothing for forced recoveries |
| Start at the wall clock times 2^21 per second | Two restores start 5 s apart: they overlap after 10 million writes. A wrong clock breaks it too |
| Follow the wall clock continuously | Two live clusters get the same write in the same millisecond, as dual writes do |
| 63 bits, with a random tag | JavaScript rounds versions silently |
| **The next epoch, at a random offset of 45 bits** | A stale version passes with a probability of 2^-45 per condition |

The clock was the first choice, because it also orders two restores of one backup. It lost because its failures are
systematic, and occur in a migration, where two clusters run side by side. The random offset depends on neither clocks
nor load. Its costs: sibling histories are unordered, and a chain of 128 histories passes 2^53.

The offset comes from the history's id, so every leader computes the same one. A first draft was stateless:
`max(lastVersion, base)`. That does nothing once a group's versions are ahead of its epoch, as after records arrive from
another group. The row `mh` now records which history has started its range. A replica of 0.1.0 stores it like any row.
