# The archiver was `current` although it did not archive an added group

Found by an independent test of the fixes to the backup tools, on real processes.

**Symptom.** Started with a `group-changes` from before `add-groups`, it reported its groups as `current`, and every `--time` was refused.

**Cause.** It learned of unknown groups only from archived slot moves. An archive that starts at a later backup has none.

**Fix.** Every group reports a group of the latest backup that the configuration lacks.

**Cost.** One more state to alert on.

**Test.** `RestoreCompletenessTest.theArchiverReportsAGroupOfItsBackupThatItsConfigurationLacks`.
