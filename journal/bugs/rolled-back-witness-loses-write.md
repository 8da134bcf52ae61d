# A rolled-back witness vouches for an empty volume

**Found by** an independent test of the recovery rules, on real processes. **Fixed.**

**Symptom.** A write was on A, B, C and the witness. After a crash B, C and the witness started on snapshots, and A on an empty directory. The group recovered without the write, although three of five data disks were intact.

**Cause.** `RecoveryConditions.findUnseenVolumeObstacle` let each matching witness stand in for one unseen volume, without `recovery.trust_witness`. A rolled-back witness matches. [The earlier analysis](detached-intact-volume.md) had counted the witness as a sixth disk, which the promise does not.

**Fix.** `countTrustedWitnesses` decides for silent members and for unseen volumes alike. The simulator's fault bound no longer counts an untrusted witness as damage in any recovery.

**Cost.** A group that loses its quorum while one member is on an empty or outdated volume now waits for that volume or a declaration. By the [earlier estimate](../outside-evidence.md), with 1% of the volumes destroyed in a power cut, that is 4.9% of the groups instead of 0.15%. A group with a leader is not affected.

**Tests.** `DetachedVolumeTest`, which was an expected failure; the scenario `START_EMPTY_BESIDE_ROLLED_BACK_WITNESS` and the mutant `UNTRUSTED_WITNESS_VOUCHES_FOR_VOLUME`.
