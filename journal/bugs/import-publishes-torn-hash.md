# `import` published a hash with missing fields after a forced recovery

Found by an independent test of the operator's tools, on real processes.

**Symptom.** A group was force-recovered while `import` or `restore-records` assembled a large hash. The command exited with 0, and the hash had 76 of its 100 fields.

**Cause.** Each batch and the final `RENAME` required only that the temporary key exists.

**Fix.** Each batch increments a counter in the temporary hash. The `RENAME` requires the full count, and the command fails otherwise. Comparing the key's version was rejected, because it would serialize the batches.

**Cost.** One more field in the temporary key, which the feed shows. Whole records that the recovery loses are still counted as written, like any lost write.

**Limit.** A file that is cut exactly between two lines of a hash is valid input. Only the checksums of an export's directory show that.

**Test.** `RestoreCompletenessTest.anImportPublishesNoHashThatAForcedRecoveryHasTruncated`, which found 88 fields without the fix.

**Outcome.** `export` writes `"more":true` in each line of a hash but the last, so a cut file is refused. `import` and `restore-records` compare each group's history before the first write and after the last, and fail if it has changed. Tests: `RecordParserTest.refusesAnExportedHashThatLacksItsLastLine` and `RestoreCompletenessTest.anImportFailsIfAForcedRecoveryHasLostWholeRecords`.
