# A group waits for added groups that were never created (open)

**Found by** an independent test of the core, in 3 of 3 runs.

**Symptom.** A cluster of one group restarts after `add-groups --no-wait`, before the new processes have run. With one empty volume or a member that is declared lost, it does not recover.
`status` says to start the new processes. That works: on empty volumes, group 0 had a leader 1.5 s later.

**Cause.** With a damaged member, `Assessor.findNeighborObstacle` waits for the watermarks of the neighbors, which come from `group-changes`. That file does not show whether a group has been created.

**Failed attempt.** `WatermarkFetch` asked the groups of the last addition, but an older group did not wait for them. The group then recovered after 5.5 s. But the check against rollbacks failed on real processes:

1. Copy two of the three volumes of group 0 while the addition is pending.
2. Complete the addition, overwrite a key, and kill all processes 7 s later.
3. Start only group 0, on the two copies and an empty volume.

The attempt served the overwritten value, while the unchanged build waits. It was discarded.

**Alternatives that were not built.** In that test the volumes are from the pending addition, so no state on them distinguishes the two cases.
A mark in `group-changes` changes its format. An outdated copy of that file, or of the unspent bootstrap file, would disable the check.

**Test.** `OutsideWatermarkTest.groupRecoversBeforeAnAddedGroupIsCreated` is expected to fail.

Since every recovery waits for its observers, this also applies to intact volumes. At first it blocked clusters of two and three groups too, and their slot moves, as an independent test found.
Those now count an added group only once a ballot lists it. A copy from before that ballot still meets the older observers, which a single group lacks. The test is now `groupRecoversBeforeAnAddedGroupIsCreated`.

**Publishing a group only after its creation** was considered and not built. The existing machines would need `group-changes` a second time, after the creation.
An operator who follows the released procedure copies it once, and the first group would then recover from old copies without asking its observers. That risks a lost write to avoid a wait that `status` explains.

**Why it stays open.** The five volumes from the pending addition are the same whether the power failed then, or the addition completed and all five were rolled back to that time. In the second run, the added groups own slots and know later positions.
While their processes are silent, group 0 sees no difference, so only a timeout could end its wait. An entry in its log that marks the addition as pending would confine the loss to copies from that interval, but those are the ones of the failed attempt.

Logging the addition only once the groups run does not help either. A log without that entry is then the pending case and the rolled-back one alike, and recovering from it is the [second owner](outdated-group-changes-gives-two-owners.md) that the file now prevents.
