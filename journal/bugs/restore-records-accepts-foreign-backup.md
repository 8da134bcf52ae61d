# `restore-records` emptied a cluster from another cluster's backup

Found by an independent test of the backup tools, on real processes.

**Symptom.** `--overwrite --delete-others` with the wrong directory deleted every key, and exited with 0.

**Cause.** The command never compared the cluster ids. It also wrote intact groups before it found that another was damaged.

**Fix.** Those two options need `--from-cluster ID` for a backup of another cluster. Every selected group is checked and replayed before the first write.

**Cost.** A restored cluster needs the option for the original's backups. With several groups, each is verified and replayed twice; not measured.

**Test.** `RestoreCompletenessTest.restoreRecordsChangesNothingIfTheBackupIsForeignOrAGroupIsDamaged`.
