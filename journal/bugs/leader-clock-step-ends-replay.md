# One wrong clock made `--time` restores omit acknowledged writes

Found by an independent test of the backup tools, on real processes.

**Symptom.** The leader's clock stepped an hour ahead, or was ahead while a follower of three restarted. `export --time` then lacked all later writes, and exited with 0.
With a clock that was behind, the result had a delete from 4 s after the time.

**Cause.** The leader dated each archive reply by its own clock minus the last measured skew. That is stale after a step, and 0 when only two clocks answer.
A replay ended at the first frame beyond its time. Entries had only a lower bound of their time.

**Fix.** Replies carry the time that a majority has reached, or none. If the two bounds of the agreed time are over a second apart, the reply says so, and the archiver
uses the time only if its own clock confirms it. Entries then also log the upper bound, and a replay refuses to end after an entry that may be over a second too late.
The first design marked only the replies; that misses a disagreement while the archiver is down.

**Cost.** Times during such a disagreement can be refused. The metadata row then has 8 more bytes, and a reply a negative time; earlier builds ignore both.

**Tests.** `RestoreCompletenessTest.aLeaderWhoseClockIsAheadArchivesNoFutureTimeWhileAFollowerIsDown`, and `ArchiveReplayTest` for the disagreement.
