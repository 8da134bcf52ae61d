# `import` left an arbitrary value of a key that two files had

**Found by** an independent test of the backup tools.

**Symptom.** With `import --overwrite big.jsonl fixes.jsonl`, the value of the earlier file remained. An `hpatch` line without `expiry` removed the expiry time of its hash. A blank first line after a byte order mark was refused as empty JSON.

**Cause.** All files were written at once. A hash took the expiry time of its last line. The test for a blank line preceded the JSON parser, which skips the mark.

**Fix.** The arguments are written in order; the files of one export share no key, and remain parallel. A resumed import first writes the missing keys of finished lines, starting with the file whose value prevails. An `hpatch` with another expiry time than its hash is refused, and the blank line is skipped.

**Cost.** Files that are passed one by one are no longer written in parallel. A search for shared keys was rejected, because its memory grows with the input.

**Test.** `RestoreCompletenessTest.importOverwritesInTheOrderOfItsArguments`, `RecordParserTest`.
