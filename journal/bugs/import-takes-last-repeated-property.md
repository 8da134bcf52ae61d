# `import` took the last value of a repeated JSON property

**Found by** an independent test of the backup tools.

**Symptom.** A line with two `key` or `value` properties, or a hash with a repeated field, was imported with the last one, and the exit code was 0.

**Cause.** Gson's tree keeps the last value of a name. Nothing compared the names in `fields` with those in `base64_fields` either.

**Fix.** `Json.parse` refuses a repeated property at any depth, so manifests and administrative requests are covered too. `RecordParser` compares the decoded field names of a line.
An `hpatch` may still overwrite a field of an earlier line.

**Cost.** A set of names for each open object.

**Test.** `RecordParserTest.namesTheLineAndTheCause`.
