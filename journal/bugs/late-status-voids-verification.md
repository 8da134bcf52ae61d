# One late status made `verify` answer `INCOMPLETE`

**Found by** a repeated run of `VerifyFilesTest`, once in 50 runs at a load average of about 80, before any damage.

**Cause.** That run did not record its reason, so this one is from reading. `verify` asks each member for its status before and after the digests, with a timeout of 1 s.
A member that missed the first counted as unreachable, and one that missed the second as restarted.

**Fix.** Both rounds are tried up to three times while a member's state is unknown. `VerifyFilesTest` now prints every member's report with a wrong verdict.

**Cost.** With a hung or cut-off member, each group takes up to four more status timeouts.

**Test.** `StateVerifierTest.oneLateStatusDiscardsNoDigest`. With the fix, `VerifyFilesTest` passed six further runs on three contended cores, which is too few to show that this was the cause.
