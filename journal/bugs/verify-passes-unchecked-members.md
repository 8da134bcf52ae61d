# `verify` passed members whose files it had not checked

**Found by** an independent test of the operator's tools.

**How it showed.** `verify` exited with 0 although a witness's log was corrupt; the next start set that log aside. By reading, it also said "identical" for members of a build that checks no files.

**Cause.** It asked only data members, and took a digest for proof of intact files.

**Fix.** A report states whether the files were verified, and the verdict needs that from every member. A witness reads its log as a start would, and compares the result with its memory, which also
finds damage that looks like a torn tail. It then writes all states to a new segment. Setting the data aside would have lost the only copy of its votes.

**Cost.** `verify` exits with 1 while a witness is down, or a member runs an earlier build. A witness's saves wait for its check.

**Tests.** `VerifyFilesTest.reportsAndRepairsTheDamagedLogOfAWitness`, `WitnessVolumeTest.verificationRepairsADamagedLog`, `StateVerifierTest`.
