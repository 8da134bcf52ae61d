# A rolled-back witness vouches for an empty volume

**Found by** an independent test of the recovery rules, on real processes. **Fixed.**

**Symptom.** A write was on A, B, C and the witness. After a crash B, C and the witness started on snapshots, and A on an empty directory. The group recovered without the write, although three of five data disks were intact.

**Cause.** `RecoveryConditions.findUnseenVolumeObstacle` let each matching witness stand in for one unseen volume, without `recovery.trust_witness`. A rolled-back witness matches. [The earlier analysis](detached-intact-volume.md) had counted the witness as a sixth disk, which the promise does not.

**Fix.** `countTrustedWitnesses` decides for silent members and for unseen volumes alike. The simulator's fault bound no longer counts an untrusted witness as damage in any recovery.

**Cost.** A group that loses its quorum while one member is on an empty or outdated volume now waits for that volume or a declaration. By the [earlier estimate](../outside-evidence.md), with 1% of the volumes destroyed in a power cut, that is 4.9% of the groups instead of 0.15%. A group with a leader is not affected.

**Lowering it.**

- *A corrupt volume needs no declaration.* The wait exists because an empty volume says nothing about the member's own, which may be intact. A volume that lists the seat's generation and has corrupt data is that volume, or a copy, which counts as damage too. So the member is damaged exactly as on a matching volume that was rolled back to its first entry, which the bound allows. It still does not count as matching, so three corrupt volumes refuse. The proof is a one-way mapping of each generation id, which needs no new format, and which earlier releases take for an unknown generation. A volume that was only unreadable gets none.
- *The controller* remembers each generation that it saw fenced, and declares it also after the machine has returned erased. The memory ends with its process; the hook should still keep the fence until the group is whole.
- `status` prints one `declare-lost` for all waiting groups, after the advice to look for the volumes.

**Tests.** `START_ON_CORRUPT_VOLUME`; `ControllerSimulationTest.keepsAFenceAfterTheMachineHasReturnedErased`; `DetachedVolumeTest`, which was an expected failure; the scenario `START_EMPTY_BESIDE_ROLLED_BACK_WITNESS` and the mutant `UNTRUSTED_WITNESS_VOUCHES_FOR_VOLUME`.
