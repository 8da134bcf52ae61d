# A running archiver missed damage to its backup

Found by an independent test of the fixes to the backup tools, on real processes.

**Symptom.** After the only manifest was truncated, it stayed `current` and took no backup, and every `--time` was refused. The same held for the backup's other files and the archive's segments.

**Cause.** It read a manifest only when the latest backup's name changed, and no other file.

**Fix.** It reads the manifest and compares the files' sizes every 5 seconds. The first fix read only the manifest. Sizes and modification times would miss a flipped bit, so `BackupVerifier` also hashes
the backup and reads the archive after it, again and again. Damage to the backup causes a new one. Damage to the archive causes a new segment, and a backup unless the latest reaches that segment.

**Cost.** One thread reads up to 5% of the time, so a flipped bit is found within 20 times the duration of a pass. After a start, the archiver is not `current` until it has hashed the backup.

**Tests.** In `RestoreCompletenessTest`: `aRunningArchiverReplacesADamagedManifest`, `theArchiverReplacesABackupWithADamagedFile` and `aRunningArchiverReplacesABackupAndASegmentWithAFlippedBit`.
