# A reserve of disk space

## Problem

An application wrote until three of five equal volumes were full. `DEL` then got no reply, and a restart made the group unavailable until the volumes were enlarged.

## Options

| Option | Verdict |
| --- | --- |
| A ballast file that a full member deletes | The next writes would use up its space too |
| Refuse on the leader's free space alone | One small or crowded disk would stop writes that four other members can store. Today that leader hands over. |
| Every member reports its free space all the time | A protocol change and traffic in every idle group, for unequal volumes only |
| The leader asks the others only while it is short itself | **Chosen:** `SpaceGuard`. It reuses the request of slot moves, and costs a group with space one `statfs` per member every 5 s. |

The error is `NOTAPPLIED`, not Valkey's `OOM`: clients retry it, it leaves no hole in a pipeline, and it says nothing false about an earlier attempt of `RJ.ONCE`.
`DataGrowth` decides by the command's name, before a large value is staged. An overwrite counts as growth, since it takes space until a compaction.

The reserve was at first a quarter of a small volume, which is less than its store. One compaction can rewrite all of that. It filled the disk, a concurrent flush failed, and RocksDB stopped
writes for 5 s: 3 of 36 runs of `NearlyFullGroupTest`, four at a time on four CPUs, failed with `overload`. The reserve now grows with the tables, and twice with the memtables: counted once, they let a compaction fill a disk in 5 of 80 runs, all of which passed. Counted twice, they did so in none of 60. The retained log counts as used, so a small volume refuses when its store has about a quarter of it.
RocksDB's own limit on space was rejected, because it judges a compaction by its input, and so refuses those that follow a deletion. `abortAllCompactions` would need a thread that polls the free space. Neither was built.

## Deleted space that did not return

`NearlyFullGroupTest` failed once: two minutes after the deletion of all keys, two of three members still lacked the reserve. Its volumes were not kept, and 24 further runs passed.
Two causes were found, and each has a unit test that times out without its fix.

| Cause | Fix |
| --- | --- |
| After one compaction has met `ENOSPC`, RocksDB refuses each one whose *input* does not fit twice, until the failed input fits. A compaction of deleted rows has no output, but was refused forever. A quarter of those runs logged `ENOSPC`, and one replica was seen in this state. | The threshold is the input of the last *admitted* compaction, so the compactor rewrites the smallest file. The Java API has no `Resume`. Turning off `paranoid_checks` would also ignore corruption, and `deleteFilesInRanges` can revive deleted rows. |
| The peak of the key count was first sampled 2 s after a start. A native group can delete its keys and write a few new ones before that, and the store's size then counted as live. So it did after a restart that followed the deletion. | The peak starts from the key count at the open, scaled by the tombstones in the files. |

The compaction after a mass deletion no longer rewrites the blob files on an estimate from key counts, which could fill the disk again. The next poll decides that from their counted garbage.

## Replies in tokens

An independent test filled a refusing group through a gateway, with `MULTI`, `GET`, `EXPIRE` and `EXEC` on one value of 50 KB. Each call's token stored that value for ten minutes, and after some thousand calls no member had space.
A read under a token now counts as growth. A pop does not, since it removes what its token stores.

## Limits

- Each deletion through a gateway still stores a small token.
- A quota still fills, since `statfs` does not show it. A leader with space [now asks its followers too](bugs/space-of-followers-is-ignored.md).
- Deleted space returns by the ordinary compactions. After a small deletion, a group can keep refusing.

**Test.** `NearlyFullGroupTest`, `WriteStallTest.deletionFreesSpaceAfterACompactionHasFoundTheDiskFull`, `TombstoneTest.massDeletionAroundARestartFreesItsSpace`. `FullDiskTest.groupWithEveryDiskFullAcknowledgesOnlyWhatItStored` is unchanged, but the refusal can now precede its first `ENOSPC`.
 The quota has no test, because it needs a file system with quotas enabled.
