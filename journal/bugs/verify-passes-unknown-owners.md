# `verify` exited with 0 although the owners of the slots were unknown

**Found by** reading the code, and reproduced on real processes.

**Symptom.** One of two groups was killed after its digests, while the other still computed. The command printed only "2 of 2 groups have identical replicas".

**Cause.** A missing coverage meant both "not asked, with `--group`" and "a group has no leader", and passed.

**Fix.** `verify` waits up to `--timeout` for confirmed leaders, and otherwise says that the owners are unknown and exits with 1.

**Cost.** That wait.

**Test.** `StateVerifierTest.identicalReplicasDoNotSufficeWhileTheOwnersOfTheSlotsAreUnknown`.
