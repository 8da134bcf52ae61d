# One hung disk kept restarted members from rejoining

**Found by** an independent test of recovery.

**Symptom.** One follower's syncs blocked, and two others restarted on intact volumes. No write succeeded for as long as the disk hung, and `declare-lost` changed nothing.
Killing the stalled process cured it. In a group of three, a hung witness and one restart sufficed.

**Cause.** The stalled voter answered heartbeats, so the leader had a live quorum and no recovery began. It stored nothing, so the leader could not commit the admissions.

**Fix.** `StalledQuorum` has the leader step down once entries have waited for the witness delay beside a stalled voter, if enough other processes work for a recovery.
That recovery treats the member as silent: it names it, and goes on when its disk resumes, on `declare-lost`, or with a trusted witness.

- The leader stays if too few volumes work, as when all disks fill, because it can still serve reads.
- It also stays while commits advance. A voter whose applier is stalled still acknowledges entries.
- Stepping down only if the recovery could finish at once was rejected. With an untrusted witness it never can, and `status` would not have named the member.
- The first version reached term 23 in 15 s, because the stalled voter granted pre-votes but never saved a vote. It now refuses them.
- This covered only restarts after the stall was detected. An earlier restart needed [another fix](admission-depends-on-hung-disk.md).

**Cost.** While the recovery waits for the stalled member, reads stop too, as they do if it is paused. In the original case with a trusted witness, writes resumed 4.9 s after the restarts.

**Tests.** The scenarios `RESTART_TWO_BESIDE_HUNG_VOTER`, `DECLARE_HUNG_VOTER_LOST`, `RESTART_ONE_BESIDE_HUNG_WITNESS` and `HANG_ALL_FOLLOWERS`, with mutants in `MutationTest`.
