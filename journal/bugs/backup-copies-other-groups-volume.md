# `backup` stored another group's records, and exited with 0

Found by an independent test of the backup tools, on real processes.

**Symptom.** The source restarted on another group's volume between its status and the copy. The backup had that group twice, and none of the first group's records.

**Cause.** A process on a refused volume serves its image, as a donor. `backup` checked only the image's log index.

**Fix.** It takes the history id from the leader together with the commit index, and refuses an image of another history. It asks the leader again first, in case of a forced recovery.

**Cost.** None.

**Test.** `RestoreCompletenessTest.aBackupRefusesASourceThatRestartedOnAnotherGroupsVolume`.
