# After a majority of the clocks was ahead, `--time` restores omitted writes

Found by an independent test of the backup tools, on real processes.

**Symptom.** Two clocks of three were an hour ahead for 3 s. Every time in the next hour was restored without the later writes, with exit code 0. A new backup did not help an idle group.

**Cause.** The replay ended where the clock first passed the time. An idle group's logged clock stays ahead, so its backup was dated an hour late and skipped.

**Fix.** The replay reads on to the next backup. If the clock goes back, it continues when no write lies in between, and otherwise refuses. The archiver takes a backup when the
clock goes back, and a backup's time is limited to the group's agreed time. Replaying to the last crossing was rejected: for clocks that were behind, it includes later writes.

**Cost.** A restore reads the archive up to the next backup, or to its end. If the clocks are wrongly set back, the times that they repeat are refused, although the first occurrence was right.
A majority that is steadily wrong is the group's clock, and is not detected.

**Open.** A time between the correction and the archiver's next backup is refused if writes lie in the jump. An hour without frames and then a wrong step back leaves the same archive as a jump ahead and its correction,
but needs another result. To tell them apart, frames would need the archiver's monotonic clock. `aTimeThatTheClockJumpedOverIsRestoredAfterTheCorrection` is expected to fail.

**Failed attempts.** Two prototypes kept the entries behind the boundary, and applied them when the clock returned to before the time. Both ran on the archives of `ArchiveReplayTest` and three further ones.

| The step back counts as a correction if | The jump is restored | Wrong result |
| --- | --- | --- |
| It is no larger than the forward step | Yes | After an hour without frames and a wrong step back, second 7 had a write of second 3,603. |
| Also the next backup started before the time that the clock jumped to | Only once that backup exists | The same, if the archiver's clock is set back with the group's |

Each replaces a refusal of the times until one backup by a possible wrong result, so neither was kept.

**Tests.** `ArchiveReplayTest`, and `RestoreCompletenessTest.laterTimesAreRestoredAfterTheClocksOfAnIdleGroupAreSetBack`.
