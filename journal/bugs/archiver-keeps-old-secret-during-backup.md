# A secret rotation during the archiver's backup stopped the archive

Found by an independent test of the backup tools, on real processes.

**Symptom.** After the rotation and a restart of each member, the archiver reported different cluster secrets, although its file had the new one.

**Cause.** The backup ran on the thread that rereads the configuration, and its own connections read the secret once. That thread also starts added groups, and notices a failed one.

**Fix.** The backup has a thread of its own, and its connections reread the secret.

**Cost.** None.

**Test.** `RestoreCompletenessTest.aBackupContinuesAfterTheClusterSecretHasChanged`. The separate thread has no test of its own.
