# Damage to idle data goes unnoticed

**Found by** reading the code and the manual.

**How it shows.** A member with a damaged file counts as healthy until something reads that file, so corrupt copies can accumulate.

**Cause.** Only [`verify`](verify-misses-cached-corruption.md) reads idle files, and nothing runs it periodically.

**Open.** A background scrub would be a new feature. The runbook says to schedule `verify`.

**Test.** `VerifyFilesTest.findsDamageWithoutVerify`, expected to fail. It waits 3 s, so it would have to shorten a scrub's interval.
