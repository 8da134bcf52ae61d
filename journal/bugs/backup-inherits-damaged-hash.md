# A damaged hash in a manifest made later backups unrestorable

Found by an independent test of the backup tools, on real processes.

**Symptom.** After one bit of a `sha256` flipped, later backups exited with 0, and their restore failed.

**Cause.** A linked file's hash was copied from the previous manifest, and a manifest had no checksum.

**Fix.** Every file is hashed. A manifest has a CRC-32C, which also protects its times and slots.

**Cost.** Linked files are read twice; not measured. Earlier builds ignore the new property.

**Tests.** `RestoreCompletenessTest.aBackupDoesNotInheritADamagedHash`, `ArchiveReplayTest.aManifestIsCheckedAgainstItsChecksumIfItHasOne`.
