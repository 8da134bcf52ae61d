# A running archiver missed damage to the latest manifest

Found by an independent test of the fixes to the backup tools, on real processes.

**Symptom.** After the only manifest was truncated, it stayed `current` and took no backup, and every `--time` was refused.

**Cause.** It read a manifest only when the latest backup's name changed.

**Fix.** It reads the manifest every 5 seconds. Comparing sizes and modification times would miss a flipped bit.

**Cost.** Those reads; not measured.

**Open.** It does not read the backup's other files, so it stays `current` after damage to them, and a restore from that backup is refused. A fix must hash the whole backup repeatedly; none was tried. `theArchiverReplacesABackupWithADamagedFile` is expected to fail.

**Test.** `RestoreCompletenessTest.aRunningArchiverReplacesADamagedManifest`.
