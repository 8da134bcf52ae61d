# A backup did not retry once its copy had lasted `--timeout`

Found by an independent test of the backup tools, on real processes.

**Symptom.** With `--timeout 10s`, killing the source after 13 s failed the backup at once.

**Cause.** The timeout started before the first attempt. That for moved slots also counted the repeated copies.

**Fix.** It starts at the first failure, and again after progress, at most 10 times, so that sources which all fail midway end the backup.

**Cost.** A hopeless backup can take longer to fail.

**Test.** `RetryDeadlineTest`.
