# `verify` said "identical" after it had found damage

**Found by** `VerifyFilesTest`, which failed once on a loaded machine.

**How it showed.** A member's `CURRENT` file was damaged, and the verdict was `IDENTICAL`.

**Cause.** The member found the damage, set its data aside, copied the log and applied the marker again, all between two polls. The next poll got the digest of its new, intact files.
The first guess, that RocksDB had rewritten `CURRENT`, was wrong: it does that only for a manifest of 16 MiB.

**Fix.** `verify` compares each member's last generation before and after, and discards the digest of one whose generation differs.
It first compared the whole lists. A member prunes its list just after its admission, so a verification right after a restart could be `INCOMPLETE` for no reason.

**Cost.** One more round of status requests for each group.

**Test.** `VerifyFilesTest.reportsAMemberThatIsRebuiltBetweenTwoPolls`, `StateVerifierTest.onlyANewGenerationDiscardsADigest`.
