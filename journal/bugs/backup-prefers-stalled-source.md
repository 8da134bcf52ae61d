# `backup` preferred a source with a stalled volume

**Found by** reading, in an independent test of the operator's tools.

**Symptom.** It asked a follower whose disk hung three times, for 20 s each, before the next one, although `status` showed the stall.

**Cause.** The order of the sources considered only the previous source and the leader.

**Fix.** A member that reports a stall comes last.

**Cost.** Such a backup is not incremental if that member was the previous source.

**Test.** `RestoreCompletenessTest.aBackupSkipsASourceWhoseVolumeIsStalled`.
