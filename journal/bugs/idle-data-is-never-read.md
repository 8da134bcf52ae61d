# Damage to idle data went unnoticed

**Found by** reading the code and the manual.

**How it showed.** A member with a damaged file counted as healthy until something read that file, so corrupt copies could accumulate.

**Cause.** Only [`verify`](verify-misses-cached-corruption.md) read idle files, and nothing ran it periodically.

**Fix.** `VolumeScrubber` runs the same checks in every process, within an hour of its start and then a day after each pass. It reads for 2% of the time.

A slow `verifyFiles` was rejected: its checkpoint would keep obsolete files and the log for hours. The scrub takes only the file names from a checkpoint, and ignores a failure of a file that has left the store.

**Cost.** One flush and one read of the volume a day; the effect on latency was not measured. A new setting, `records.scrub_interval`.

**Tests.** `VerifyFilesTest.findsDamageWithoutVerify`, `DamagedStoreTest.scrubSkipsAFileThatIsDeletedMeanwhile`.
