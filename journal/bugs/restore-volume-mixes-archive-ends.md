# `restore-volume` gave the members of a group without slots different logs

**Found by** reading the code, and reproduced on real processes.

**Symptom.** Two members were restored from a copy of the archive that ended one entry earlier. Every command exited with 0, but the restored cluster was not healthy after 90 s. With a difference of 2 or 4 entries it started, and its replicas were identical.

**Cause.** The archive of a group without slots may end early, and the [ownership revision](restore-volume-ignores-gap.md) does not show where. The volumes share one history, so they had different committed entries at one index.

**Fix.** `restore --no-volumes` replays each group without slots, and records its last index if the archive does not reach the time. `restore-volume` requires that index, or else an archive that reaches the time.

**Cost.** `early_end_indexes` in `restore.json`. With `--time`, `restore --no-volumes` needs the files of those groups. It must be repeated if such an archive has grown since.

**Test.** `MovedSlotsRestoreTest.volumesOfAGroupWithoutSlotsAreRestoredOnlyToOneIndex`.
